# In C, a failed call on the transaction did not fail it

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** `pullwire_transaction_execute` ran out of memory, `apply` only logged that, and 13 messages were delivered
with one row.

**Cause.** The C layer turned the exception into a status and did not record it.

**Fix.** The handle keeps the first such status, and the batch fails after `apply` returns.

**Tests.** `SqlCApi.ConsumerCommitsRejectsAndIsolates`, with the tags 5 and 6. It used to expect a commit after a
`reject` with a bad index.

**Cost and limits.** None.
