# A consumer that was short of memory rejected valid messages

**Found by** an independent tester (a model) of the clients.

**Symptom.** With `max_delivery_count` at 5, payloads of 4 MiB and a limit on the data size for 3 s, about 30 of 50 valid messages were `rejected`.

**Cause.** The library's copy of a parameter threw inside `apply`, and every exception of `apply` counts.

**Fix.** A failure of the library's own copies has the code `storage`, in C++, C and Python. An allocation of the application still counts, because a message can state any size. This costs nothing.

**Tests.** `AllocationRule.AParameterThatFindsNoMemoryRejectsNothing`, and `test_parameter_that_finds_no_memory_rejects_nothing` in Python.
