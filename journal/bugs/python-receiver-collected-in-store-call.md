# A receiver that was collected inside its own store's call hung

**Found by** an independent tester (a model) of the bindings.

**Symptom.** It kept its port and its open transaction for ever.

**Cause.** The destructor waited for the store call on whose thread it ran.

**Fix.** On a library thread, a receiver or consumer is destroyed by a new thread.

**Test.** `test_a_receiver_that_is_collected_in_its_store_call_frees_its_port` in
`tests/python/test_callback_threads.py`.

**Cost.** None.
