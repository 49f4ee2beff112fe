# The consumer's threads blocked no signals

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A program that blocked SIGTERM after opening its consumer was killed without a drain.

**Cause.** They inherited the caller's mask.

**Fix.** They start with all signals blocked, like the library's other threads. Callbacks run with the mask of the
thread that opened the consumer: with all signals blocked there too, SIGTERM could not end a process that `apply` had
started.

**Tests.** `SqliteVerdict.ItsThreadsBlockSignalsExceptInCallbacks`.

**Cost and limits.** A signal that was not blocked before the open can still reach a thread during a callback.
