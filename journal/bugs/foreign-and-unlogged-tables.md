# Rows of foreign and unlogged tables were repeated or lost

**Found by** independent testers (models) of suspected losses, and of the assumptions about outside software.

**Symptom.** An aggregator that was killed during its `COMMIT` wrote a row of a `postgres_fdw` table twice. After a crash of the remote server, 20 of 20 delivered messages had no row.
The same number vanished from an `UNLOGGED` table after a crash or a failover. Nothing was reported.

**Cause.** A foreign server commits before the local transaction, and with its own durability. An unlogged table is emptied by a recovery, which the receipts survive.

**Fix.** The commit fails if the transaction has locked such a table for writing. That failure is the database's, so the message waits until the table is repaired.
`claim_receipts` makes the same check of the writes before it. [write-checks.md](../write-checks.md) has the design, the options and the cost.

**Tests.** `tests/store/write_check_test.cpp`, with libpq and both styles of driver.

**Limits.** A statement that locks a foreign or unlogged partition for writing is refused, even if it changes no row there. A function with a connection of its own, such as `dblink_exec`, is not seen.
