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

## A restore after a partial checkpoint

**Found by** an independent tester (a model) of the SQL fixes, through the retries above, which now wait until no read uses the WAL.

**Symptom.** A backup was copied over the open file after a checkpoint beside a report. A delivered row was gone, without a report.

**Cause.** SQLite reads the frames that a checkpoint has copied from the file, while the chain was complete in the later frames.

**Fix.** While the WAL is partly checkpointed, verifying the chain also compares each copied page that no later frame replaces with the
file. That happens at an open and at a close. No checkpoint writes such a page again, so
a difference has no legitimate cause. Outside a write transaction, the result is ignored if the WAL has changed meanwhile.

**Tests.** `test_restore_after_partial_checkpoint`, `test_commit_fails_after_restore_of_checkpointed_pages`; the control is
`test_partial_checkpoints_cause_no_refusal`. 15,895 commits and 4,091 opens beside two readers and two clients that ran checkpoints and
`VACUUM` had no refusal.

**Corrected.** Each commit that found a new modification time compared them too. An independent tester (a model) of the clients showed
that one reader with 20 ms reads makes every checkpoint partial, and that the latency then grew from 0.02 s to 40 s within a minute. A
commit now compares only a WAL of up to 2,000 frames, and otherwise relies on the markers below
(`ACommitAfterAPartialCheckpointDoesNotReadALargeWal`). Comparing none was tried first: an independent tester (a model) of that change lost a
commit of the application that no marker followed (`test_commit_fails_after_restore_of_checkpointed_own_commit`).

**Still open** (`test_large_wal_hides_missing_own_commit`): with a larger WAL, only an open or a close before the next complete checkpoint
detects that loss. The comparison at each commit was undone for those, since it stopped deliveries in plain use.

## A complete checkpoint after that restore

**Found by** the developer (a model) of that fix.

**Cause.** The checkpoint discarded the frames, and with them the evidence. The chain had no page that only the copied frames contain.

**Fix.** Each commit also writes one of twelve pages of `pullwire_markers`, with the sum of all twelve commit numbers. Every committed
state has that sum, whichever page a commit chooses, so the check cannot refuse a consistent database. A checkpoint stops only at a
reader's mark or at the WAL's end, and a commit spares the last marker before each of those frames. A file that loses the copied pages
thus loses a marker for good. More rows in `pullwire_commits` would have made earlier builds refuse the file.

**Tests.** `SqlitePartialCheckpoint`, `test_restore_is_refused_after_completed_checkpoint`. 23,000 commits of two aggregators, beside two
readers, two clients that ran checkpoints and `VACUUM`, and 108 rounds of kills, had no refusal.

**Cost.** One more page in the WAL for each commit, and no further sync.

## A backup that lacks only commits of the application

**Found by** the developer (a model) of the chain.

**Cause.** Such a backup has the whole chain. It differs from the right file only in pages that the library never reads.

**Fix.** The store's first write transaction after a checkpoint commits an empty transaction to the chain, checkpoints it, and starts the
next WAL with another. The file then has a commit of the chain after all those of the application, and an older backup lacks it.

An independent tester (a model) of the clients also copied a backup over the open file after a complete checkpoint. The connection kept its
cached receipts, and wrote them into the old ledger: 35 messages were delivered, and 15 had a row. The empty commit drops the cache before
the transaction changes a page, and a commit fails if its cached slots are not those of the file.

**Tests.** `test_backup_lacks_only_own_commit`, `ABackupThatLacksOnlyACommitOfTheApplicationIsRefusedWithAWal`,
`NoCachedReceiptIsWrittenToABackupAfterACompleteCheckpoint`.

**Cost.** Two commits and a checkpoint for each WAL, which is about five syncs for each 4 MB, and a wait of up to 50 ms for readers. A copy of
the file from before that checkpoint is refused beside the later WAL, although it lacks only the empty commit.

## Still open: a read prevents that checkpoint

The fix above fails if a read lasts through those 50 ms (`test_read_hides_missing_own_commit`), and the upgrade's checkpoint likewise
(`test_read_since_upgrade_hides_restore`). It also does if a claim is the first commit after a checkpoint, since the library cannot commit
the application's transaction. An independent tester (a model) of that fix added the WAL that has only commits of the application, which
lost confirmed rows that those had moved (`test_wal_of_own_commits_hides_restore`). The library writes nothing in that history.

**Why no check of bounded cost exists.** The application commits a change to a page P, checkpoints it, and begins a read. From then on SQLite
lets nobody write to the file. The library commits a receipt to the WAL, and is killed. In execution 1 the operator copies the WAL and the
file of that moment back, which is a valid restore. In execution 2 the file is from before the change. Names, inodes and times are equal,
and the contents differ only in P, which can be any page. So the library must have read every page of the file before its commit, again
after each checkpoint, or must confirm nothing until the read ends. The first reads the whole ledger for each 4 MB written, and the second
lets any report stop deliveries. Refusing on the file's modification time would refuse execution 1, or a file after a `touch`.
