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
(`AReadDuringTheUpgradeOnlyPostponesTheCheckpoint`); until then such a backup is not detected
(`test_read_since_upgrade_hides_restore`).

**Still open:** a backup that lacks only the application's commits without a claim (`test_backup_lacks_only_own_commit`). It differs
from the right file only in pages that the library never reads. The file's modification time shows the restore, but a kill during a
checkpoint changes it too, and refusing that file would lose the commits in its WAL.

## A restore after a partial checkpoint

**Found by** an independent tester (a model) of the SQL fixes, through the retries above, which now wait until no read uses the WAL.

**Symptom.** A backup was copied over the open file after a checkpoint beside a report. A delivered row was gone, without a report.

**Cause.** SQLite reads the frames that a checkpoint has copied from the file, while the chain was complete in the later frames.

**Fix.** While the WAL is partly checkpointed, verifying the chain also compares each copied page that no later frame replaces with the
file. That happens at an open, at a close, and at a commit that finds a new modification time. No checkpoint writes such a page again, so
a difference has no legitimate cause. Outside a write transaction, the result is ignored if the WAL has changed meanwhile.

**Tests.** `test_restore_after_partial_checkpoint`, `test_commit_fails_after_restore_of_checkpointed_pages`; the control is
`test_partial_checkpoints_cause_no_refusal`. 15,895 commits and 4,091 opens beside two readers and two clients that ran checkpoints and
`VACUUM` had no refusal.

**Cost.** One pass over the WAL after each partial checkpoint that copies a page. With a WAL of 100 MB and overlapping reads that let
every commit's checkpoint advance, a commit took 107 ms instead of 4 ms on a loaded machine.

**Still open:** a complete checkpoint after the restore discards the frames, and with them the evidence
(`test_completed_checkpoint_hides_restore`). That also ends a refusal. The chain has no page that only the copied frames contain.
