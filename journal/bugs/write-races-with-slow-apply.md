# One waiting write stopped a whole member, and was reported as an outage

**Found by** an intermittent test, and traced by an independent reviewer (a model).

**Symptom.** An expiry that arrived together with a slow message made the expiries of the other worker's gateways wait for that `apply`: 2.5 s instead of 0.01 s, in 20 of 20 rounds.
With four I/O threads, two such writes held both write connections. The member raised `storage_failed`, and 16 of 32 gateways left a healthy database.
A slow transaction of an application that claims by itself had the same effect.

**Cause.** The shard predicted the database's locks from the keys that workers publish, several round trips before its recall. If the worker began in between, the shard's only write waited in the database.
The [earlier fix](slow-apply-stops-other-writes.md) also let a deferred write wait there on purpose. A caller that found no free connection for `statement_timeout` got an error, which counted as an outage.

**Fix.**

- A write waits 50 ms for a recall and 100 ms for a row. It then returns only the blocked connections as such, and commits the others.
- A write that a worker blocks waits in the shard. The worker pauses before its next transaction until that write has run, for at most 2 s. The published keys are now only a hint.
- A second queue repeats blocked writes, and waits up to 1 s for a row. That keeps a series of the application's own transactions from starving them. One shard of a store does so at a time.
- A wait for the pool fails only if one of its connections has failed meanwhile.

**Options that were not built.** A lock in the process for each log would be exact, but every write would stop all workers that it concerns, and it could not see the application's own transactions.
Polling for a gap between two transactions can starve a write.

**Tests.** `BlockedWriteTest`, `RacingWriteTest`, `OwnTransactionTest`, `ReceiptLog.AnOpenTransactionBlocksOnlyTheWritesOfItsLog`, `ReceiptLog.ALockedRowBlocksOnlyTheWriteOfItsConnection`
and `PostgresPool.AWaitForConnectionsThatWorkOutlastsTheStatementTimeout`.

**Cost and limits.** The server logs each lock timeout as an error: once for a race with `apply`, and once a second while an application's own transaction blocks a write.
The other connections of the shard lose 50 or 100 ms once. While one write waits for a row, each other blocked write of that store can wait 1 s for each shard that has one.
