# Retries of evicted messages kept a connection's new messages out

**Found by.** An independent tester (a model) of the fixes to the receiver's queues.

**Symptom.** Under a quota of 1 MiB, healthy messages behind 500 failing unordered ones had no outcome in 45 s.

**Cause.** Admission starts at the lowest sequence, and the next pull began before the previous one had been admitted.

**Fix.** Unordered messages are pulled again only after the previous pull was admitted, and twice as long again, up to 5
s.

**Tests.** `SiblingTest.RetriesOfEvictedMessagesLeaveTimeForNewOnes`.

**Cost.** Those retries come later.
