# The consumer waited for a transaction that it had abandoned

**Found by** an independent tester (a model) of reported failures.

**Symptom.** After a network outage between the aggregator and PgBouncer, one gateway stopped for good.

**Cause.** The pooler answers the server's keepalives, so the transaction kept its locks. Only an attach terminated
holders.

**Fix.** The store remembers the server processes of connections that it closed after an error. A worker's claim or a
receipt write that has waited 0.5 s terminates those that block it. The statements of `apply` terminate nothing: their
blocker may be an unrelated client with a reused process id.

**Tests.** `ConsumerProgress.AWorkerEndsTheTransactionThatItHasAbandoned`.

**Cost and limits.** The application's own connections are not covered.
