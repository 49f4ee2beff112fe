# Slow transfers left no room for a largest message

**Found by.** An independent tester (a model) of the documented limits.

**Symptom.** A fast sender's largest message waited for memory until a slow transfer had ended. The tester saw it at a
budget of 1.5 largest messages; the simulator shows it at four.

**Cause.** The slow pool could take two thirds of the budget and one more message.

**Fix.** From a budget of four largest messages on, the slow pool leaves room for one. Below that the fault remains. The
same rule at two largest messages made one slow sender hold up another, and was taken back. Below two, either the fast
message waits, or the slow one restarts whenever a fast one comes and may never arrive. Refusing such a budget would
stop programs that follow the documents.

**Tests.** `NarrowLinkTest.SlowTransfersLeaveRoomForALargestMessage` and `SlowTransfersShareASmallBudget`.

**Cost.** One slow transfer fewer may run at once in a budget under six largest messages.
