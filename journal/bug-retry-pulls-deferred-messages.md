# One retry pulled every deferred message again

**Found by** an independent tester (a model) of the core.

**Symptom.** With 12 MB deferred for an hour under a quota and a rate cap, healthy messages waited 23 s.

**Cause.** All evicted messages had one due time, and a revocation made the sender transmit everything behind it.

**Fix.** Each evicted unordered message has its own due time. The window lists up to 16 ranges that the receiver does not need
again; earlier builds ignore them.

**Test.** `SiblingTest.DueMessageIsPulledWithoutTheOtherEvictedOnes`.
