# A held message that had passed a waiter stopped its name

**Found by.** An independent tester (a model) of the fixes to the core.

**Symptom.** A large message waited for a `memory_quota` behind a held one. When the application also held the first
message that passed the waiter, no further message of that name arrived.

**Cause.** [An earlier fix](quota-waiter-stops-its-name.md) let only one message at a time pass such a waiter.

**Fix.** No quota is kept for a waiter while the messages from before its wait exclude it. After that it is kept, and the
newer messages drain. If none is freed for 1 s, they count as older too, and that timeout doubles, so that a slow
application does not starve the waiter.

**Tests.** `QuotaWaiterTest.HeldMessagesThatPassedTheWaiterStopNoSmallerOnes`.
`BacklogOfASlowApplicationDoesNotStarveTheWaiter` guards the opposite case, and passed before.

**Cost.** A waiter can wait for one more quota of messages, or several if the application needs over 1 s for each.
