# Receipts and fencing in SQL

The tables and statements here are those of schema version 1; `sql-rows.md` has the present ones.

## Problem

A message must take effect once although a primary may wake up holding it after a standby has taken
over, and although a `COMMIT` can fail without saying whether it happened.

## Decisions

**The epoch is read with a lock.** A plain `SELECT` of the epoch lets the takeover slip between the
check and the commit. PostgreSQL claims use `FOR SHARE`, which the takeover's `UPDATE` waits for.
In SQLite, `BEGIN IMMEDIATE` already holds the only write lock.

**The epoch is not enough.** If the connection breaks during `COMMIT`, the application releases the
message, the receiver reads the store, finds nothing and hands it over again, and only then the
first commit lands. Same epoch, two effects. Making the read wait for open transactions would
deadlock an application that calls `receive()` inside one. So the claim itself refuses a sequence
that any receipt covers, and the primary key makes it wait for a commit in doubt. The key is ordered
`(end, begin)` so that this check and compaction are both short index scans.

**One result per claim.** A batch mixes senders. Failing all of it because one has moved would
stall the others during every takeover.

**Attach is `INSERT ... DO NOTHING` and then `UPDATE ... WHERE owner <> me`.** The single statement
`ON CONFLICT DO UPDATE ... WHERE` locks the row even when its condition is false, so every
reconnect would wait for the receiver's own application. Attach also returns an epoch only together
with its own owner identifier, from one snapshot: reading the epoch alone could return the value
that a competing takeover has just written, and fence nobody.

**A paused owner's transaction is terminated.** `idle_in_transaction_session_timeout` was the first
idea. It would also abort slow but healthy transactions when no takeover is going on, and it does
not cover a client that stops in the middle of sending a statement. Instead, an attach that has
waited 500 ms asks `pg_blocking_pids` from a second connection and terminates those backends.
SQLite has no equivalent, and the manual says so.

**One implementation for both databases.** They differ in three statements. PostgreSQL gets its
batching from libpq's pipeline mode and one prepare per run of equal statements, instead of array
parameters that SQLite lacks. 20,000 claims, their commit and a reload take about 0.3 s in SQLite
and 0.5 s in PostgreSQL (`TakesABatchLargerThanTheSocketBuffers`, server `fsync` off).

**SQLite's busy handler is not used.** It backs off to 100 ms, and an application that commits back
to back leaves only short gaps. The store polls every 50 µs. The same loop covers
`PRAGMA journal_mode = WAL`, which can return `SQLITE_BUSY` without calling the handler.

**Durability is enforced, not assumed.** The test server runs with `synchronous_commit = off` and a
10 s WAL writer delay, and is crashed right after a commit.

## A claim from an old snapshot

The claim has two guards: `NOT EXISTS` for a receipt that its snapshot shows, and the primary key for
one that it does not. I had reasoned only about `READ COMMITTED`, where a snapshot is as old as its
statement. Under `REPEATABLE READ` or `SERIALIZABLE` it is as old as the transaction, and this
sequence passed both guards:

1. The application holds a message again after a `COMMIT` in doubt, and begins a transaction.
2. The first commit lands. The sender attaches again, and the receiver finds the receipt.
3. Other threads settle 128 more messages, and a compaction replaces the receipt's key by a range.
4. The claim sees neither the receipt nor the range, has no conflict, and is granted.

`CommitInDoubtIsNotRepeatedUnderSnapshotIsolation` reproduced it with a real receiver.

| Option | Verdict |
| --- | --- |
| Refuse those isolation levels | They are the ones that accounting code chooses. |
| Let a compaction update the sender's row, so that `FOR SHARE` fails | Compactions would wait for the application, and abort its transactions every 128 messages. |
| Compact only below the first message that is queued or with the application | Chosen. Only such a message can be claimed under the current epoch. It is one more term in a minimum, and holds for any store. |

The claim now fails with a serialization error, and the message is settled from the store.

## Opening

`CREATE TABLE IF NOT EXISTS` checks the `CREATE` privilege before it looks for the table, so a role with
only row privileges could not open an existing store. In SQLite it took the write lock, so a standby
could not start beside a paused primary. The store now reads first, and creates only after a failure,
on a new connection. That would have let it open on a read-only replica, whose epochs are stale, hence
`target_session_attrs=read-write`.

## A SQLite primary paused inside its transaction

The standby reported `connect_failed`, "database is locked", 5.5 s after the pause, and the gateway got
the same text. After a further 1 or 25 s the primary was continued or killed; outcomes resumed 0.08 to
0.36 s later in those four runs, with each batch once. `tests/ledger` keeps the case.

## Checked against the manuals

PostgreSQL 15 and SQLite 3.40 confirm: `ON CONFLICT DO UPDATE` locks rows that its condition
excludes; `FOR SHARE` under READ COMMITTED returns the updated row after waiting; an aborted
pipeline must be read up to its synchronisation point; keywords before an expanded `dbname` are
overridden by it; `pg_terminate_backend` needs the same role or `pg_signal_backend`; WAL with
`synchronous = NORMAL` can lose commits; nothing after a successful `BEGIN IMMEDIATE` gets
`SQLITE_BUSY`. One assumption was wrong: binding a blob with a null pointer and size 0 stores NULL,
not an empty blob. The example ledger now guards against that.
