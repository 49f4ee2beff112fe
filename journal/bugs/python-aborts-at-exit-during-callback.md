# Python aborted at a normal exit while `authorize` ran

**Found by** an independent tester (a model) of the bindings.

**Symptom.** "Fatal Python error" and SIGABRT, after the receiver had been closed.

**Cause.** `close` does not wait for a callback. During finalization, Python ended that thread by unwinding it through
destructors that need the GIL.

**Fix.** The exit hook refuses further callbacks, and waits up to 5 s for the running ones. After that, a thread that
Python ends in `authorize`, a store's method or `apply` is blocked instead of unwound, and no receiver's destructor
waits for it. Waiting without a limit would let one blocked callback hang the exit.

**Test.** `test_exit_during_a_callback` in `tests/python/test_callback_threads.py`.

**Cost.** A blocked callback delays the exit by 5 s.
