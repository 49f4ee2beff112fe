# Behind a pooler, the consumer changed other clients' sessions and read their state

**Found by** three independent testers (models): of the clients, of faults in similar systems, and of the assumptions about outside software.

**Symptom.** Behind PgBouncer in transaction mode, other clients got the consumer's `statement_timeout`. After a failed `COMMIT` their writes failed as read-only.
Valid messages were rejected when a sequence was behind its table.

**Cause.** The settings and the [guard](statements-outside-consumer-transaction.md) belonged to the session, which the pooler lends to others between transactions.
The consumer read `currval` after its rollback, and so in another session, where the missing value blamed the message.

**Fix.** A connection is *pooled* unless `pg_backend_pid()` is the process id of its startup, which a pooler must replace to receive cancellations. Go and Java pass that id on.

- A pooled connection sets nothing in its session. Each transaction begins with its settings.
- It has no read-only guard, because the library refuses [each text that would end the transaction](../sql-driver.md#an-apply-that-ends-its-transaction-behind-a-pooler).
  When `apply` first asks for the driver's own connection, whose texts the library cannot see, that batch is repeated with the guard, and the worker keeps it.
- The sequence is examined after `ROLLBACK AND CHAIN`, which keeps the session. After a failed `COMMIT` only the catalog is used, and a repeated key counts once it has come twice.

| Option | Result |
| --- | --- |
| No guard at all behind a pooler | Built first. A batch of pgx with `ROLLBACK` and an `INSERT` then committed a row without its receipt, and session mode lost its protection too. |
| Telling session mode from transaction mode | No query proves that a session stays with its client. |

**Tests.** `tests/store/transaction_pooler_test.cpp`, `TestOtherClientsOfATransactionPoolerGetNoTimeout` in Go, `TransactionGuard.ARollbackThroughTheNativeHandleCommitsNoRowBehindASessionPooler`,
and `driversOwnConnectionCannotWriteAfterItsRollback` in Java.

**Cost.** Only behind a pooler: one statement for each transaction, and with a driver two more round trips for each read of the store, which needs a transaction for its timeout.

**Limits.** With the guard, a `COMMIT` that fails can still release a read-only session. No statement runs between that failure and the release, and without the guard rows could be repeated.
