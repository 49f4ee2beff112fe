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

## The checkpoint of a deleted WAL

**Found by** an independent tester (a model) of the clients.

**Symptom.** After a partial checkpoint, a restore in place left a malformed file that still confirmed messages. And if another client
was reading, or had created an empty WAL, up to 112 of 320 confirmed rows were lost.

**Cause.** The checkpoint skipped the frames that the index listed as copied, which the backup lacked. And the connection closed, with
the WAL's last descriptor, whether or not its checkpoint had finished.

**Fix.** One function now saves a deleted WAL. It holds the index's write lock, so that no client can start another WAL meanwhile, and
first compares the skipped pages with the file. A connection whose save is incomplete stays open, and the store retries every 250 ms.

**Tests.** `SqliteRestore.APartlyCheckpointedWalIsNotContinuedInABackup`, `SqliteFiles.ADeletedWalIsKeptUntilAReadHasEnded` and
`ADeletedWalIsSavedBesideAClientThatHasCreatedAnother`.

**Cost and limits.** The commits exist only in that descriptor until the save. If the process ends first, or another client writes to a
new WAL, they are lost, and reported as `receipts_lost`. Closing the store retries for 5 s.
