# Slow transfers left no room for a largest message

**Found by.** An independent tester (a model) of the documented limits.

**Symptom.** A fast sender's largest message waited for memory until a slow transfer had ended. The tester saw it at a
budget of 1.5 largest messages; the simulator shows it at four.

**Cause.** The slow pool could take two thirds of the budget and one more message.

**Fix.** From a budget of four largest messages on, the slow pool leaves room for one. The same rule in a smaller budget made
one slow sender hold up another, and was taken back. There it now holds only once the slow transfers have excluded a faster
request: those in excess are revoked, and the rule lasts until no slow transfer runs or waits, so none restarts twice.

**What remains** is a budget B below two largest messages of size S, and no design avoids it. Once more than B − S bytes of
a slow message have arrived, a fast message of size S does not fit beside them, and the application needs all of it at once. The
receiver must exceed the budget, let the fast message wait, or discard bytes of the slow one. If it discards them, the same can
happen at each attempt, and the slow message never arrives. So it lets the fast one wait. Refusing such a budget would stop
programs that follow the documents.

**Tests.** `NarrowLinkTest.SlowTransfersLeaveRoomForALargestMessage`, `SlowTransfersShareASmallBudget` and
`SmallBudgetTest.SlowTransfersYieldASmallBudgetToAFastSender`.

**Cost.** One slow transfer fewer may run at once in a budget under six largest messages. Under four, a slow transfer can restart once.
