# A slow `apply` stopped other gateways that had an expiry

**Found by** an independent tester (a model) of the SQL stores.

**Symptom.** One message took 12 s to apply, and a later one of its gateway expired. Every gateway on that I/O thread that then had an
expiry of its own got nothing applied for 11 s.

**Cause.** A shard has one write out at a time, and that one waited for the worker's row lock. Ordered messages wait until the
cancellation before them is stored.

**Fix.** Workers publish the rows that they lock, and the shard leaves such a connection out of its writes until the lock is free. After
250 ms it waits for the worker's next transaction in the database instead, so that a busy worker cannot starve it. It does so in a second
transaction of the shard, which has only such writes. At first it joined the shard's one transaction, and consecutive slow `apply` calls brought the stall back.

**Test.** `ConsumerProgress.ACancellationBehindASlowApplyDelaysNoOtherSendersWrite` and `BlockedWriteTest`.

**Cost and limits.** Such a write is up to 250 ms later. The stall remains among connections that
all have slow transactions, if the write began just before the transaction or while its shard had no other connection, and for the application's own
transactions.
