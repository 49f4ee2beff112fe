# SQLite's WAL-reset race

The store keeps the system's SQLite, and guards each connection that it uses so that the WAL is reset only under the checkpoint lock.

## The problem

Beside a second process that ran `PRAGMA wal_checkpoint(PASSIVE)` and paused for 5 ms in each, a consumer on Debian 12's SQLite 3.40.1 lost
20 delivered rows in one run, and had a malformed file in two.

A passive checkpoint reads the WAL index, and holds no write lock. If the WAL is fully copied, a writer may then reset it. The checkpoint
goes on with the former frame count, and publishes that count as copied. Later checkpoints skip those frames of the new WAL. SQLite 3.51.3,
3.50.7 and 3.44.6 compare the WAL's salt before they copy. That fix is in the checkpointer alone.

## Options

| Option | Result |
| --- | --- |
| Refuse older versions | The default build on Debian 12 would have no SQLite store. |
| Bundle a newer SQLite | It does not help against another program's old checkpointer: see the table below. Two copies of SQLite in one process also drop each other's POSIX locks, and `claim_receipts` takes the application's `sqlite3*`. |
| A rollback journal | 83 to 115 commits/s instead of 615, and one reader blocks each commit ([measured for restores](sqlite-restores.md)). |
| Hold a reader's lock for good, so that only the library resets the WAL | Argued only. It would protect pairs of other programs too, but each `wal_checkpoint(TRUNCATE)` of theirs would wait with the write lock and fail, and two receivers would block each other's resets. |
| A VFS that guards `xShmLock` | It cannot reach the application's connection, which is already open. |
| Replace the method table of the open file | Chosen. One mechanism covers the store's connections, and the application's from its first claim. |

## The rules

`stores/sqlite_wal_guard.hpp` states them. They rest on one fact: every checkpoint holds the checkpoint lock from before it reads the
index until its end.

| Writer | Checkpointer | What protects the commit |
| --- | --- | --- |
| Guarded | Any version | The writer resets only if it gets the checkpoint lock, and otherwise appends. It never waits. |
| Any | Guarded | The checkpoint stops if the salt has changed since it took its lock, [unless it holds the write lock](bugs/sqlite-guarded-checkpoint-keeps-write-lock.md). |
| Other | Other | The library commits to a WAL that it did not begin only after the checkpoint lock was free once, and only if no unwritten frame counts as copied. |

The command's `files.db` has one connection in exclusive locking mode, so it has no concurrent checkpoint.

For the third rule the store's own connections roll back and retry their `BEGIN`, because a `RESTART` checkpoint holds its lock while it
waits for the write lock. A claim cannot roll back, so it waits for 1 s at most and then fails.

## Evidence

`tests/store/sqlite_wal_reset_test.cpp` runs the other client inside the window, through a hook on `xUnfetch`. All seven tests pass on
3.40.1 and on 3.53.4. On 3.40.1, 4 of them fail without the first rule, 2 without the second, and 1 without either half of the third.

On real processes, with 20 gateways for 20 s and the paused 3.40.1 checkpointer:

| Consumer | Other writer | Three runs |
| --- | --- | --- |
| Unguarded, on 3.53.4 | None | One ended with a malformed file, one with `storage_failed` after 12,857 messages, and one was intact. |
| Guarded, on 3.40.1 | None | All intact, with 18,860 to 19,640 delivered rows each. |
| Guarded, on 3.40.1 | Unguarded, 50 commits/s | No delivered row was missing, but each file failed `integrity_check`. The store stopped with `corrupt_storage` in two runs, and saw nothing in the third. |

## Python's `sqlite3` module

A receipt store that is written in Python never shows its connection to the library. Beside the paused checkpointer, 2 of 3 runs of 15 s
ended with a malformed file. Importing the package now registers an automatic extension that guards each later connection of the process,
and 3 of 3 runs were intact. The default wheel does not link SQLite, so it takes the two functions from the module's own library with
`dlsym`. A module with a private copy of SQLite cannot be reached. Only the first two rules apply, since the library does not see the commits.

## Claims beside blocking checkpoints

A `FULL`, `RESTART` or `TRUNCATE` checkpoint holds its lock while it waits for the claim's write lock, so the third rule's wait always
lasted 1 s and failed. Each guard knew only the WALs that it had verified itself. The guards of a process now share the verified salts, and
an empty WAL file counts as verified, because only a checkpoint truncates it. With such checkpoints every 25 ms, three runs of 20 s had 2
failed claims before, and none after. The wait remains for a WAL that another process has begun, until the library's first commit to it.

One pair of runs had suggested a worse p99 latency beside `TRUNCATE` checkpoints and a reader: 1.71 s against 0.99 s. Five simultaneous
runs of each version on a loaded machine did not confirm that:

| Version | p99 in seconds |
| --- | --- |
| No guard | 1.10, 0.46, 0.85, 0.72, 0.80 |
| A salt for each guard | 0.63, 0.77, 0.73, 1.17, 0.58 |
| Shared salts | 0.65, 0.95, 0.50, 0.79, 0.73 |

## What failed

- The first version of the third rule resumed once the other writer's commits had hidden the wrong count. In two of three runs it reported
  `storage_recovered` for a damaged file. The refusal now lasts until the process ends.
- A planted bug survived, which showed that the store's checkpoint at reopening truncated the damaged WAL before the check saw it. That
  checkpoint now needs a verified WAL too.
- Resetting the count to repair the WAL was not built. Other clients may already have committed changes that rest on outdated pages.

## The limit

Two other programs with an unfixed SQLite can damage the file between two commits of the library, or while it is not running. The library
sees that only if the wrong count is still there at its next commit. No rule that leaves their checkpoints working can prevent it.
