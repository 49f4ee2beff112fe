# Rows in SQL, takeovers and migration

This replaces the tables and statements of `sql-fencing.md`.

## The version is in PostgreSQL's primary key

With the key alone, each write adds a tuple that a lookup must visit for as long as a backup holds its snapshot. A
prototype's p99 went from 9 ms to a minute in five minutes. With `(key, version)` and `ORDER BY version DESC LIMIT 1`
a lookup visits one; a test counts the pages that a claim reads after 3,000 writes under an open snapshot. That index
cannot make a key unique, and a unique index on the key alone would visit the old tuples again. So `pullwire_keys`
has one tuple for each key, written once.

The planner prefers to scan a small table, which brings the same collapse back. Settings such as `enable_seqscan`
cannot be changed in the application's transaction, so the statements are PL/pgSQL functions with `SET` clauses. That
also caches their plans without named statements, and lets a version conflict fail on the server, before the
`COMMIT` that is in the same pipeline.

**The lock and the list still visited every version.** Only the read had `LIMIT 1`, and its test locked a row that never changes. Each tag write locks a row that
does, so an open snapshot took the p99 from 16 ms to 430 ms in six minutes, at 6,000 messages/s. Now every statement asks for the highest version, and a list finds its
keys in `pullwire_keys`. `PostgresSnapshot` counts the pages after 3,000 versions. Replacing the functions needs their owner, so the schema version rises.

## Takeover

The old code terminated one blocker every 200 ms, found through `PQbackendPID`, which PgBouncer fakes.

| Option | Verdict |
| --- | --- |
| `SKIP LOCKED`, terminate the holders, lock again | A live owner that locks in key order then waits for the rows that the takeover took, and is terminated needlessly. On paper. |
| `lock_timeout` in a server-side loop | Needs a subtransaction, whose locks cannot be traced to a process through `xmax`. On paper. |
| **Lock in order. From 4 ms on, a second connection terminates the blockers and the holder of each row's `xmax`, if their transaction is older than `takeover_timeout`** | Chosen. A paused owner's transactions are already old when a takeover begins, so nothing waits, and a live owner's young ones are spared. |

`benchmarks/receipts.py takeover`: 600 connections in one transaction, median of 11, four runs, on a 32-core VM with a
load average of 50 to 97.

| Former owner | ms |
| --- | --- |
| No locks | 22, 27, 24, 30 |
| Paused in four transactions with 160 locks | 45, 37, 45, 44 |

The goal was 20 ms, and a prototype of the old scheme took 811. It is missed here, and on an idle 8-core VM too: 23 ms
without locks and 32 ms with them, in each of three runs.
The time without locks is more than the prototype's 4 ms for one statement, because an attach here reads 2,400 keys.

### The search for blockers loaded the server

A [cluster run](measurements/where-the-time-goes.md) showed sequential scans of `pullwire_rows`, and backends that waited for the lock manager. The statement that
terminates blockers explains both, and each waiting attach or tag write ran it every 4 to 50 ms.

- It was the only lookup outside the functions. With 19,200 rows and 300 keys, `EXPLAIN` shows a sequential scan, with and without statistics. The run's scans had 19,000 rows each.
- It read `pg_locks` every time, and called `pg_blocking_pids` for each stalled session, which included the idle ones. Both lock all partitions of the lock manager.
  This half is argued from the server's source; the cluster run was not repeated.

It is a function now. It looks for stalled transactions in `pg_stat_get_activity` first, which takes no such lock, and on a server that is only slow it ends there.

## Synchronous replicas

Terminating a process that waits for the replica makes its commit visible. Every attach and every lookup therefore
writes, and its own commit waits for the replica. While writing that test I found a second way: a cancelled wait makes
`COMMIT` succeed with only a warning. The library's connections turn that warning into an error.

## The incarnation

It is a hash of the postmaster's start time, the table's file number and the database's id. The start time alone
misses `pg_restore` into a running server. `VACUUM FULL` also changes it, which costs each sender one attach.
The number of rows in `pullwire_store` is the hash's seed, so that [a dump which is loaded into another store](bugs/mixed-store-keeps-committing.md) changes it.

## Several hosts

libpq tries hosts one after another, so a silent first host cost each new connection 5 s. Remembering the last
good host alone would not help at the failover itself. Attempts overlap, 200 ms apart, and a host that refuses is tried
again while another is silent, because it may be promoted meanwhile.

`benchmarks/database_failover.py` stops a primary and promotes its synchronous replica under the ledger examples. Every
gateway had an outcome 0.34, 0.31 and 0.41 s after the promotion began, with no violation. The stopped host refuses
connections there; a silent one is noticed only by the 3 s TCP timeout.

## Migration

Raising `schema_version` would stop older receivers at their next connection, for all senders at once. It stays 1,
and triggers refuse only the migrated names. The migration looks like an ordinary takeover to an older receiver, so it
drops its queue. An outbox opened under another sender name must be refused even if the true name has not migrated
yet, hence the index on `stream_id`. The released library was run against migrated copies of the three fixtures: it
refused the directory, and in both databases failed for the migrated name and served the other.

## SQLite

After a failed write-back, a commit is in the page cache only, and the next process appends to a WAL that has a hole
on disk. A checkpoint at open starts a new WAL. It cannot wait for other connections, which may belong to a paused
receiver; but while one exists, the WAL was not recovered from the cache by this process.
