# `Consumer::close` in a callback aborted the process

**Found by** an independent reviewer (a model).

**Symptom.** A consumer that closed itself in `handle_failure` ended with `SIGABRT`. The header forbade the call only in `handle_event`.

**Cause.** `close` joins the consumer's threads, including the calling one.

**Fix.** On those threads, `close` does nothing and returns `invalid_argument`.

**Test.** `ConsumerTest.ItsOwnCallbacksCannotCloseIt`.
