# After `socket.setdefaulttimeout`, Python's log thread died

**Found by** an independent tester (a model) of the bindings.

**Symptom.** After that many quiet seconds, nothing was logged again.

**Cause.** The thread's socket took the process's default timeout. Unlike the library's own, that thread also took
signals, and its descriptors could be 0 to 2.

**Fix.** The socket is blocking, and both ends are private descriptors of the library. Each thread of the package blocks
all signals.

**Test.** The two tests of logging in `tests/python/test_callback_threads.py`.

**Cost.** None.
