# Restoring a SQLite store

The one documented restore is SQLite's backup API, and a store opens only once the first commit of its chain has left the WAL.

This supersedes the open parts of [the page on the WAL of a replaced file](bugs/sqlite-wal-of-replaced-file.md), which describes the chain.

## The first commit

The chain shows that a file was combined with a later WAL only if the file has a commit that the WAL lacks. The first checkpoint used to be
retried when idle, so a read that lasted since the upgrade left the store running without that protection. Now the open fails after
`busy_timeout`, and says to end the reads. The chain's second commit records that the checkpoint has completed, so later opens need neither
the write lock nor a checkpoint. The cost is that a long read fails the first open.

A review of the prototype found four faults, all by reading:

- Two processes that opened a new store together could both add a commit. The second then passed for the record of a checkpoint.
- A retried open could checkpoint a WAL whose sync had failed, before it was written again.
- A full disk or an I/O error was retried until the timeout, and then blamed on a reader.
- The checkpoint never waited with the write lock, so overlapping short reads beside a writer could starve it.

`AReadDuringTheUpgradeFailsEachOpenUntilItEnds` replaces `AReadDuringTheUpgradeOnlyPostponesTheCheckpoint`. It makes the same demand, that
the older file is refused beside the later WAL, and keeps a read open while the receipts commit.

## Copying over a leftover WAL is a limit

Three histories remained in which `cp` over the file loses a commit that had no claim, while the WAL keeps the receipts. Another journal mode
does not help. Each row has 30 kills of a bare SQLite writer, each followed by a restore:

| Mode | Log left over | Receipts without rows after `cp` | After the backup API | Commits/s |
| --- | --- | --- | --- | --- |
| WAL | 30 | 8 | 0 | 615 |
| WAL, exclusive | 30 | 9 | 0 | not measured |
| DELETE | 27 | 10 | 0 | 115 |
| TRUNCATE | 17 | 6 | 0 | 83 |

The earlier page proves that no check of bounded cost exists: a valid and an invalid restore can differ in any one page. The backup API
writes through the WAL, so the result is exactly the backup.

| Former known issue | Test of the safe behaviour |
| --- | --- |
| `test_wal_of_own_commits_hides_restore` | `test_wal_has_only_commits_of_the_application` |
| `test_read_hides_missing_own_commit` | `test_read_spans_the_last_receipt` |
| `test_large_wal_hides_missing_own_commit` | `test_large_wal_is_partly_checkpointed` |
| `test_read_since_upgrade_hides_restore` (fixed) | `test_read_since_upgrade_hides_no_restore_by_copying` |
| `test_paused_primary_blocks_standby` ([proof](bugs/paused-sqlite-primary.md)) | `test_paused_sqlite_primary` |
