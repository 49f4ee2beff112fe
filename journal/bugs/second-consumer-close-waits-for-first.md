# Ctrl-C did not end a program that waited in `Consumer.close`

**Found by** an independent tester (a model) of the bindings.

**Symptom.** During a database outage, the exit's `close(0)` waited behind the interrupted `close(None)`.

**Cause.** `close` set its deadline only after it had taken the lock that the first call held.

**Fix.** A call lowers the shared deadline first, as the `close` of a sender or a receiver does.
That alone left a first call that was already closing the receiver, so the lock is released before that step.

**Test.** `test_ctrl_c_ends_the_close_of_a_consumer_in_an_outage` in `tests/python/test_callback_threads.py`.

**Cost.** None.
