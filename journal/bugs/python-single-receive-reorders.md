# A Python loop over single receives reordered messages after an exception

**Found by** the developers, and shown on real processes by an independent tester (a model) of the clients.

**Symptom.** Without a `with` block, a loop whose body failed once for message 3 committed 1, 2, 4, 3.

**Cause.** The loop's variable kept the failed message until the next `receive` had returned its successor.

**Fix.** A receive first releases the previous result if its own result is about to replace the only reference to it. That also covers `async for` and a batch in a variable.
[The design page](../python-failed-loops.md) has the rules that failed. A message with a second reference is still held, and later ones overtake it.

**Test.** `test_loop_over_single_receives`, `test_repeated_async_for` and `test_loop_whose_batch_fails_in_a_slice` in `tests/python/test_failed_loops.py`.

**Cost.** One weak reference and one check for each receive call. A `receive` and `consume` took 3.4 to 4.0 µs of CPU time instead of 2.5 to 3.3 µs, in three alternating runs on a loaded machine.
