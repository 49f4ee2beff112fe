# The consumer's threads blocked no signals

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A program that blocked SIGTERM after opening its consumer was killed without a drain.

**Cause.** They inherited the caller's mask.

**Fix.** They block all signals, like the library's other threads; a callback gets only those of its own faults. The child of a
`fork` in a callback gets the mask of the thread that opened the consumer. For a while the callbacks themselves had that mask, so
that SIGTERM could end their children, but an independent tester (a model) showed that a busy consumer was then killed as before.

**Tests.** `SqliteVerdict.ItsThreadsBlockSignalsAndTheChildOfAForkDoesNot`, `test_busy_consumer_takes_signals`.

**Cost and limits.** A child of `posix_spawn` or `vfork` inherits the blocked signals unless its caller sets a mask. Those calls run
no fork handler and copy the thread's mask, so no library can block a signal for the thread and not for the child. The promise about
the library's threads won.
