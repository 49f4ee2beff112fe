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

## An `apply` that ends its transaction behind a pooler

**Problem.** The [guard in the server](bugs/statements-outside-consumer-transaction.md) makes the session read-only once the transaction has ended. A pooler in transaction mode
takes that session back at the same moment. The next write of `apply` ran in another session and committed, and the read-only session went to other clients.
With PgBouncer 1.18, the first tests repeated 9 of 11 rows with each Go driver, and 12 of 12 with pgjdbc. C++ on libpq, and so C and Python, had the same bug.

**Decision.** The text never reaches the server. One lexer, `postgres_lexer`, finds `COMMIT`, `END`, `ABORT`, `ROLLBACK` without `TO`, and `PREPARE TRANSACTION` in any statement of a text.
`BatchTransaction`, Go and Java refuse such a text, and fail the batch even if `apply` ignores the error. That takes no round trip. A test compares the lexer with the server.

| Option | Result |
| --- | --- |
| Checking the transaction status before each statement | The session is already read-only in the pool by then, `ROLLBACK; BEGIN` hides the end, and neither `database/sql` nor JDBC has the status. It is used only after `UseDriverConn` with pgx, where no text is visible. |
| Ending the session when the transaction ends | Not built. The held cursor could do that for a commit, but no SQL runs between a rollback and `ReadyForQuery`. |
| A setting that the pooler carries to the next session | Not built. PgBouncer 1.18 tracks five, and none forbids writes. |
| A type of the module's own instead of `*sql.Tx` | Not built. Existing functions and generated code take `*sql.Tx`. |
| A wrapper of the driver's connection, in an `sql.DB` of its own | Chosen for Go. It also sees `tx.Commit` and `tx.Rollback`. The cost is that `tx.Stmt` refuses the statements of the application's pool. |

The consumer's own `COMMIT` also released a read-only session if a deferred constraint failed it. The script before a driver's commit now ends with `SET CONSTRAINTS ALL IMMEDIATE`, so that
error comes inside the transaction. The first test of that could not fail: PgBouncer does not pass the setting's `ParameterStatus` on to another client. It now tries a write.

**Limits.** A serialization failure in the commit can still release a read-only session; this follows from the code, and was not reproduced. Statements within one use of the driver's own connection
have only the guard in the server.

**What an independent check found.**

- `SET CONSTRAINTS ALL IMMEDIATE` is not what `COMMIT` does. A deferred trigger that wrote a debit and a credit row had its deferred balance check run after the first, so a valid message was rejected.
  The statement now runs only if the database has no deferrable trigger of the application. With such a trigger, a violation releases a read-only session again, which is the lesser fault.
- Three kinds of text passed the lexer: a string that continues an `E''` string on the next line, `begin atomic` as a column and its alias in a `CREATE`, and `\'` with `standard_conforming_strings` off.
  The first two committed a row without a receipt behind PgBouncer. The lexer cannot know that setting, so it now reads a text that has a backslash in both ways, and ignores a reading whose quotes have no end.
  Of 60,000 random texts that were dense in quotes and backslashes, half for each setting, the lexer then missed 0 endings instead of 169, and refused 39 valid texts instead of 124.

The guard, and with it that statement, is now used behind a pooler [only on request](bugs/pooler-shares-session-state.md).

## What the existing suites found

- `ROLLBACK; RESET ...; BEGIN` followed by the driver's rollback left the session read-only. In a script, a `BEGIN` includes the
  statements before it in its transaction. The `RESET` now has a transaction of its own.
- With libpq too, a message that violated a deferred constraint was never rejected. The `ROLLBACK` after the failed `COMMIT` got the
  warning 25P01, the worker closed its connection, and without one it blamed a sequence. Only a call with a `COMMIT` now fails by that warning.
