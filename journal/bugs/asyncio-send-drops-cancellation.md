# A durable asyncio `send` dropped a cancellation that coincided with a timeout

**Found by** an independent tester (a model) of the bindings.

**Symptom.** The cancelled task went on to send all of its 100 batches.

**Cause.** Both requests gave one `CancelledError`. `send` repeated it only if both were still open, but the timeout
withdraws its own.

**Fix.** It is repeated if any request made since the acceptance is open, also when the wait for the sync fails.

**Test.** `test_a_cancellation_survives_a_simultaneous_timeout_of_a_send` in `tests/python/test_asyncio.py`.

**Cost.** None.
