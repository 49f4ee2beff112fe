# Retries of an evicted ordered backlog stopped an unordered message

**Found by** an independent tester (a model) of the core.

**Symptom.** With defaults, none of 16 healthy unordered messages of 3.5 MB arrived, while the link carried 986 MB.

**Cause.** Each retry of an evicted ordered message rewound its sender, which then never reached the end of its backlog.

**Fix.** While the sender reports a waiting unordered message, such a pull finishes and pauses like that of unordered
messages. The pause lasts up to 20 s instead of 5 s while bytes arrive.

**Test.** `SiblingTest.RetriesOfAnEvictedOrderedBacklogLeaveTimeForALargeUnorderedMessage`.

**Cost.** Those retries are late by up to three times the backlog's transfer time. Each still pulls the whole backlog.

**Corrected** after an independent tester (a model) of this fix saw `release(0.5 s)` take 15 s under a quota. The pause, and the eviction for
an unordered message, now apply only to a message that blocks for 5 s (`ShortReleaseEvictsNoOrderedMessageForAnUnorderedOne`).

The tester's script still failed after the first fix: with a fast path and a narrow link, a pull is admitted long before it has arrived. A pull
now ends with its last byte (`NarrowLinkTest.RetriesOfAFleetLeaveTheLinkToLargeUnorderedMessages`).
