# The consumer's threads blocked no signals

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** A program that blocked SIGTERM after opening its consumer was killed without a drain.

**Cause.** They inherited the caller's mask.

**Fix.** They block all signals, except in callbacks, which run with the mask of the thread that opened the consumer. An independent
tester (a model) showed that a busy consumer was then killed as before. Blocking signals in callbacks too was tried and undone: a child
of `system` or `vfork` inherits the mask, and another tester's `timeout 1 COMMAND` in `apply` never ended. Now each termination signal
that has its default action gets a handler. In a callback it blocks the signal and sends it to the process again; on any other thread it
takes the default action.

**Tests.** `SqliteVerdict.ItsThreadsBlockSignalsExceptInCallbacks`, `test_busy_consumer_takes_signals` and
`test_an_unblocked_signal_keeps_its_default_action`.

**Cost and limits.** The application's own handlers can still run on a consumer's thread. A signal that is passed on loses its sender's id.

An independent tester (a model) of the clients then lost 12 to 17% of the SIGINTs of a busy Python consumer. Unblocking for a callback took
the pending signal from the main thread, whose wait then restarted. Any signal but SIGCHLD that is pending now stays blocked in that
callback (`ACallbackLeavesAPendingSignalToTheApplicationsThread`). One that arrives between those two system calls can still be taken.

**Still open** (`test_callback_takes_interrupt_from_main_thread`): at a load average near 90, that tester's scripts each missed 1 of 400 signals.
Python then runs the handler only when the main thread's wait ends. No system call combines that check with the unblocking.
