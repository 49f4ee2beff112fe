# With a full heap, a Java `send` threw although it had sent, and `close` hung

**Found by** an independent tester (a model) of the clients.

**Symptom.** About 60 of 70 calls that threw `OutOfMemoryError` had sent their messages. After the heap was freed, `close` never finished.

**Cause.** The id, its `Optional` and the future's map entry were allocated after the acceptance. `ReentrantReadWriteLock` allocates a thread's hold count after it has counted the reader, so an error left a reader that never ended.

**Fix.** Each result is allocated before the send, and the native call sets the id's fields. A future that does not fit into the map goes on a linked list. If the wait for the sync or the poll
of its event fails, the native abort decides the result. The locks are `StampedLock`s, which keep no state for a thread.

Retrying the allocation would hang a thread that frees the heap itself. A reserve that is dropped after the send can be taken by another thread.

**Test.** `FullHeapSendTest`.

**Cost.** None. The id is no longer decoded, so a `send` of 100 bytes took 720 to 800 ns of CPU time instead of 840 to 1,410 ns, in three alternating runs on a loaded machine.
