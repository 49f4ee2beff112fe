# A stale SQLite connection destroyed later commits when it closed

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a restore in place, or after only the `-shm` was deleted, an idle standby's stop or first attach lost
rows that the primary had confirmed since.

**Cause.** Its connection still had the deleted files open. Closing it checkpointed the old WAL into the live file, and
SQLite deleted the current `-wal` by name.

**Fix.** A stale connection never checkpoints at its close. It saves the commits of a deleted WAL only if the file has no other
WAL or an empty one, and either its `-shm` remains or the file has not been written since the last commit. An independent tester (a
model) of this fix showed that its first form lost those commits after a `chmod`, after a reader had left an empty WAL, and after a
partial checkpoint, which it now completes.

The same tester then corrupted the whole file by deleting the `-wal` under two busy aggregators: one began a new WAL while the other
still used the old one, through the same index. So the library now opens a file that lacks its `-wal` or `-shm` only when no
connection of any process has it open, which an exclusive lock shows. A thread of each store closes its stale idle connections.

**Tests.** `SqliteRestore.ADeletedWalIsNotCheckpointedIntoABackupThatItWouldContinue` and
`AConnectionWithADeletedWalLeavesTheFilesOfItsSuccessorUnchanged`; `SqliteFiles.NoWalIsCreatedWhileAnotherConnectionUsesADeletedOne`
and `AnIdleStoreClosesItsStaleConnections`.

**Cost and limits.** One thread for each SQLite store. After such a deletion the store fails until every other client has closed the
file. What other clients do to it is beyond the library's control.
