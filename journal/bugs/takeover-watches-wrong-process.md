# Behind a pooler, a takeover hung or ended another client's transaction

**Found by** two independent testers (models), of the clients and of the components' specifications.

**Symptom.** Behind PgBouncer in transaction mode, a takeover from a paused consumer took 10 s to over 60 s. If other clients were waiting for a row of their own, it terminated the transaction that held that row.

**Cause.** The store read the id of its server process once for each connection. The pooler ran later transactions in other processes, so the termination looked at the blockers of a stranger.

**Fix.** Each transaction that writes takes a shared advisory lock with a random key, its *marker*. The termination finds the waiting, the spared and the abandoned transactions by their markers in `pg_locks`.
It reads that view only if some transaction is stalled. No function of the schema has changed.

**Options that were not built.** Reading the process id in each transaction costs a driver one more round trip. A transaction-local `application_name` would hide the operator's own.

**Test.** `PostgresTermination.BehindATransactionPoolerATakeoverEndsOnlyItsOwnBlocker`.

**Cost.** One advisory lock for each transaction, and no round trip. A worker takes it in the statement that appends its claims.
In two alternating runs of `benchmarks/receipt_share.py` with two members on a busy host, the receipts took 12% and 15% of the server's CPU, against 12% and 23% before. The cost is below that noise.
