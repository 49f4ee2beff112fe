# The consumer on an application's SQL driver

**Problem.** Go and Java applications write through `*sql.Tx` and `java.sql.Connection`. Exactly once needs the claims in that
transaction. A claim by hand through another driver was `fenced` forever, because it lacked the incarnation. The consumer's logic
is about 2,500 lines, and must not be written again in each language.

**Decision.** A binding implements nine blocking callbacks, and `DriverConnection` is one more `sql::Connection`.
[sql-drivers.md](../docs/contributors/sql-drivers.md) has the rules.

| Option | Result |
| --- | --- |
| libpq for the store, and the driver only for the workers | Not built. The user would configure TLS, credentials and failover twice, in two syntaxes. |
| One callback for each statement, with typed values | Not built. A batch has 10 statements of the consumer, so 10 round trips. Each binding would need arrays, five types and their NULLs, and drivers disagree on result types. |
| Scripts with literals, and queries that return one `BYTEA` | Chosen. A batch has 4 calls, or 5 without warnings. A binding converts no value. |
| Literals in queries too | Not built. pgx prepares and caches each distinct text, which would evict the application's statements. |
| Asynchronous callbacks | Not built. Each binding would need an executor and its own lifetime rules. One C++ thread for each connection gives the same timeouts. |
| Restoring a session's settings, to return it to the pool | Not built. A session that is closed in the middle of the guard is read-only, and connections are long-lived. |
| One driver transaction for the life of a connection | Not built. `sql.Tx` keeps each prepared statement until it ends. |

**Success is 1, not 0.** Some foreign function interfaces return 0 from a callback that has thrown. With `PULLWIRE_OK` as the
result of `commit`, such an exception would confirm a batch.

**Warnings.** If `pg_cancel_backend` ends a commit's wait for its synchronous replica, the commit succeeds with a warning.
`database/sql` passes on no warnings, and the server keeps no other trace. So the driver's commit proves nothing about the replica.

| Option | Result |
| --- | --- |
| A second commit that waits again | Built first. It survives one cancellation. A loop that cancels every such wait got a false `delivered` within 0.5 s. |
| Installing the drivers' notice handlers | Not built. Both are private fields of a connection that the application's pool has already opened. |
| Comparing the positions of `pg_stat_get_wal_senders` with the flush position after the commit | Chosen. It is a proof, and one query without a replica. With one, the role needs `pg_read_all_stats`, and fails with that advice otherwise. |

Behind a pooler in transaction mode, that query could reach a promoted replica, which lacked the commit and had no replica of its own. Each of two runs
gave two false `delivered`. The query now also compares the server's start time with the one that the connection last saw, and a change fails the commit.

**`apply` has a timeout.** libpq connections have TCP timeouts of 3 s. A driver's socket is out of reach, and a worker would wait
for a host without power for 15 minutes. `statement_timeout` therefore limits each call of `apply`. A batch that is too slow is halved.

## What the existing suites found

- `ROLLBACK; RESET ...; BEGIN` followed by the driver's rollback left the session read-only. In a script, a `BEGIN` includes the
  statements before it in its transaction. The `RESET` now has a transaction of its own.
- With libpq too, a message that violated a deferred constraint was never rejected. The `ROLLBACK` after the failed `COMMIT` got the
  warning 25P01, the worker closed its connection, and without one it blamed a sequence. Only a call with a `COMMIT` now fails by that warning.
