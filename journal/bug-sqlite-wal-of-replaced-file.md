# A restored SQLite file got the WAL of the file that it replaced

**Found by** an independent tester (a model) of the other testers' leads.

**Symptom.** A backup was renamed over the database after a kill. 960 delivered credits were missing, without
`receipts_lost`.

**Cause.** SQLite does not tie a WAL to its file. The WAL had the newest receipts, but only some of the ledger's pages.

**Fix.** The store records the identities of both files in an extended attribute of the WAL, and refuses to open a file
whose WAL names another one, before SQLite reads it. Deleting that WAL was rejected: if the new file is an exact copy of
the old one, the WAL has confirmed commits. A marker file was rejected because a restore may replace it.

**Tests.** `SqliteFiles.TheWalOfAReplacedFileIsRefusedUnlessItIsCopiedToo`.

**Cost.** Who replaces the file with an exact copy must copy its WAL too.

## A restore in place

**Found by** the developer (a model) of that fix.

**Cause.** A copy in place keeps the file's identity. The check also needed extended attributes, and to open the file before any
other SQLite client.

**Fix.** Each commit of the library, and each claim, writes its number to one of four pages of `pullwire_commits`, and spares the
page of the last commit before the current WAL. Only the database file has that page, so an older file lacks that number, even
after a checkpoint. Opening and every commit verify it. A connection that finds it missing does not checkpoint when it closes;
before, it also checkpointed a deleted WAL into a file that had been restored in place.

**Tests.** `SqliteRestore` in `tests/store`, `test_sqlite_restored_in_place_keeps_wal`.

**Cost and limits.** One more page in the WAL for each commit, and no further sync.

## A backup of an earlier release

**Found by** the developer (a model) of that fix.

**Cause.** Such a backup lacks `pullwire_commits`, so the combined file looked like a first use.

**Fix.** Every release has `pullwire_store`, on a page that does not move. A commit that may start a WAL gives its row a negative
rowid, so the combined file has that mark without the table, and is refused. The first commit of the chain is checkpointed at once,
since a WAL that creates the table would supply all of it.

**Tests.** `SqliteRestore.AnOutdatedBackupOfAnEarlierReleaseIsRefusedWithAWal`, `test_earlier_backup_keeps_wal`.

**Cost and limits.** Two more pages in up to two commits of each WAL. A `VACUUM` after such a backup can move that page. An independent
tester (a model) prevented that checkpoint with a long read, so later commits and the idle store now retry it
(`AReadDuringTheUpgradeOnlyPostponesTheCheckpoint`); until then such a backup is not detected.

**Still open:** a backup that lacks only the application's commits without a claim (`test_backup_lacks_only_own_commit`). It differs
from the right file only in pages that the library never reads. The file's modification time shows the restore, but a kill during a
checkpoint changes it too, and refusing that file would lose the commits in its WAL.

**Also open:** after a partial checkpoint, a backup that is copied over the open file may lack copied pages that the chain does not show.
An independent tester (a model) reached that through the retries above, which now wait until no read uses the WAL.
