# A checkpoint of the application kept SQLite's write lock for its whole busy timeout

**Found by** an independent tester (a model).

**Symptom.** After one claim, `wal_checkpoint(TRUNCATE)` failed after 8 s instead of completing in 0.1 s, and the store's writes failed meanwhile.

**Cause.** The checkpoint waited for a writer whose commit reset the WAL. The guard saw another salt and refused a lock, which SQLite retried with the write lock held.

**Fix.** The guard compares the salt only for a checkpoint without the write lock. One that has it reads the index under it, and cannot be stale.

**Test.** `SqliteWalReset.ACheckpointOfTheApplicationCompletesAfterTheResetThatItWaitedFor`.

**Cost and limits.** None.
