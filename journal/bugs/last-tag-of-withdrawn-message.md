# `last_stored_tag` named a message whose `send` had timed out

**Found by:** an independent tester (a model) of the record of requests.

**Symptom:** After a slow sync, failing syncs and a restart, a gateway that continued after `last_stored_tag` skipped a batch that was never sent.

**Cause:** The cancellation and the corrected tag are two records. A failed batch is halved, so only the cancellation was synced.

**Fix:** The tag comes first. If only it is synced, the message is still withdrawn at the next opening, or at worst sent with a flag.

**Test:** `OutboxSchedulerTest.LastStoredTagNamesNoCancelledMessageAfterAnyPartOfABatch`.

**Cost:** None.
