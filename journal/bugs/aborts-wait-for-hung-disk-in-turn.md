# Go's `Send` outlasted its context by seconds on a hung disk, and then sent

**Found by** an independent tester (a model) of the clients.

**Symptom.** While the disk stalled for 4.5 s, 400 calls with a deadline of 200 ms returned up to 4.3 s late, and 333 messages were sent.

**Cause.** Four threads make the aborts, and each abort gave the disk its own 250 ms, and 100 ms for the note of a withdrawal.

**Fix.** An abort does not wait for a write that has already exceeded its time. A thread for each abort would have lifted the module's bound on threads.

**Test.** `test_aborts_do_not_each_wait_for_a_hung_disk` in `tests/python/test_hung_disk.py`.

**Cost.** None.
