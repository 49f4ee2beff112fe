# `Consumer::close` ignored its timeout while a batch was being split

**Found by** an independent tester (a model) of the stores.

**Symptom.** With the ledger locked, an aggregator still ran 60 s after SIGTERM.

**Cause.** The deadline was checked only between batches and in an outage.

**Fix.** It is checked before each transaction.

**Tests.** `ConsumerProgress.CloseStartsNoTransactionAfterItsTimeout`.

**Cost and limits.** None.
