# A slow `apply` was taken for an outage of the store

**Found by** an independent tester (a model) of the stores.

**Symptom.** With a transaction of 15 s and expiring messages, the gateway moved between primary and standby for ever.

**Cause.** A cancellation's write timed out on the row lock of the receiver's own worker. The sender was detached, and
its next attach terminated that transaction.

**Fix.** A write tries again to take its locks for as long as a worker of the same store has one of them. In SQLite,
`busy_timeout` does not run during an `apply` of the same process.

**Tests.** `ConsumerProgress.ACancellationWaitsForASlowApplyWithoutFailing` and
`SqliteConsumer.TheBusyTimeoutDoesNotApplyToTheConsumersOwnTransaction`.

**Cost and limits.** One more round trip for a consumer's cancellations and lookups. A wait above 5 s still raises
`storage_failed`. Transactions that the application runs itself are not covered.
