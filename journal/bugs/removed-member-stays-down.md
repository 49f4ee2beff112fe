# A removed member stayed down in the statistics

**Found by** an independent tester (a model) of the backlog statistics.

**Symptom.** After a group was opened without a member, the gateway listed that member as not connected until its next start, and `PullwireReceiverGone` fired.

**Cause.** A removed member's connection with a message or an outcome in the outbox is a regular one. Another member always serves it, so `connected` is false.

**Fix.** The statistics list such a connection only while it has pending messages.

**Tests.** `GroupTest.RemovedMemberLeavesTheStatisticsOnceItHasDrained`.

**Cost and limits.** Its counters leave with it. A drain of more than five minutes still raises the alert.
