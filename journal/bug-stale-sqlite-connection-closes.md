# A stale SQLite connection destroyed later commits when it closed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a restore in place, or after only the `-shm` was deleted, an idle standby's stop or first attach lost
rows that the primary had confirmed since.

**Cause.** Its connection still had the deleted files open. Closing it checkpointed the old WAL into the live file, and
SQLite deleted the current `-wal` by name.

**Fix.** A stale connection never checkpoints at its close. It saves the commits of a deleted WAL only if no other WAL
is in use and the file has not changed since the last commit.

**Tests.** `SqliteRestore.ADeletedWalIsNotCheckpointedIntoABackupThatItWouldContinue` and
`AConnectionWithADeletedWalLeavesTheFilesOfItsSuccessorUnchanged`.

**Cost and limits.** A WAL that is deleted after a partial checkpoint, before the next commit, is not saved. The
application's own connections are beyond the library's control.
