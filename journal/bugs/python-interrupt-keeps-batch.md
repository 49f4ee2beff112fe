# Ctrl-C inside `MessageBatch` let later messages overtake the batch

**Found by** an independent tester (a model).

**Symptom.** About 1 in 100 random interrupts of the manual's loop reordered the commits, if the program received again while the exception was alive.

**Cause.** `__init__`, `__iter__`, `__enter__` and `__exit__` were Python methods. A signal handler could raise in them, and the traceback then kept the batch.

**Fix.** The last three are native. The receive fills the batch inside a `try` that releases it.

**Test.** `test_interrupts_of_a_plain_loop` and `test_interrupts_of_a_with_block` raise at each point in turn.

**Cost and limits.** None.
