# The consumer's threads blocked no signals

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A program that blocked SIGTERM after opening its consumer was killed without a drain.

**Cause.** They inherited the caller's mask.

**Fix.** They start with all signals blocked, like the library's other threads.

**Tests.** `SqliteVerdict.ApplyRunsWithSignalsBlocked`.

**Cost and limits.** None.
