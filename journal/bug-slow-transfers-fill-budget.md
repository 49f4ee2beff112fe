# Slow transfers left no room for a largest message

**Found by.** An independent tester (a model) of the documented limits.

**Symptom.** A fast sender's largest message waited for memory until a slow transfer had ended. The tester saw it at a
budget of 1.5 largest messages; the simulator shows it at two.

**Cause.** The slow pool could take two thirds of the budget and one more message.

**Fix.** Beyond its first message, the slow pool leaves room for a largest one. That suffices from a budget of two
largest messages on. Below that the fault remains: two such messages do not fit, so either the fast one waits, or the
slow one restarts whenever a fast one comes and may never arrive. Refusing such a budget would stop programs that follow
the documents.

**Tests.** `NarrowLinkTest.SlowTransfersLeaveRoomForALargestMessage`.

**Cost.** Fewer slow transfers run at once in a budget under six largest messages.
