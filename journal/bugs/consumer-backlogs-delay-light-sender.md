# A single message waited for a batch of every backlog

**Found by** an independent tester (a model) of the clients.

**Symptom.** With a slow `apply` and twelve backlogs, another gateway's messages each took 27 to 38 s.

**Cause.** A sender's turn is a whole batch, and one that began to wait came last.

**Fix.** A sender that begins to wait with at most an equal share of a batch goes into the next one; such senders take up to half of it. The
script then took 4 to 5 s. Splitting every batch equally was rejected, since it would write one receipt row for each message of a large
backlog.

**Test.** `ConsumerProgress.ASingleMessageDoesNotWaitForABatchOfEachBacklog`.

**Cost and limits.** The consumer still takes every message that fits into `memory_budget`, and a sender with more than that share waits for
its turn.
