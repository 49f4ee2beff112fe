# `sync_timeout` also counted the wait for space

**Found by:** an independent tester (a model) of the outbox.

**Symptom:** A false `timeout` after 6 s for space and 1 s for the disk, with a `sync_timeout` of 5 s.

**Cause:** Its deadline was computed when the call began.

**Fix:** It starts when the message is accepted.

**Test:** `StalledDiskTest.SyncTimeoutStartsAfterTheWaitForSpace`.

**Cost:** None.
