# `threading.local` was wiped between the calls of one store transaction

**Found by** an independent tester (a model) of the bindings.

**Symptom.** A Python store with a connection per thread got a new one in each method. It committed an empty
transaction, and nothing was delivered.

**Cause.** Each call from a library thread created and destroyed a Python thread state.

**Fix.** A thread keeps its state until it ends. That also covers `authorize` and the consumer's callbacks.

**Test.** `test_thread_local_values_last_until_their_thread_ends` in `tests/python/test_callback_threads.py`.

**Cost.** None.
