# Messages that were always released without a delay filled the budget

**Found by.** An independent tester (a model) of the fixes to the receiver's queues.

**Symptom.** With `release(0s)` for the backlogs of 18 gateways, a healthy gateway delivered nothing.

**Cause.** Such a message is always due, and a due message was not evicted.

**Fix.** It is evicted if the application has released it since it last arrived, so every transmission still leads to a
hand-over.

**Tests.** `ReleaseOrderTest.MessageThatIsAlwaysReleasedWithoutADelayIsEvictedToo`.

**Cost.** While they exceed a quarter of the budget, those messages are transmitted again continually.
