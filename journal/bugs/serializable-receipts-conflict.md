# Serializable consumers conflicted on their own receipts

**Found by** an independent tester (a model) of the clients.

**Symptom.** With a default isolation level of SERIALIZABLE, an `apply` of 300 ms that only inserted rows failed at
every retry while another worker committed.

**Cause.** Since [workers use that level](consumer-lowers-isolation.md), each lookup of a receipt took a predicate
lock on an index page that other workers then wrote to.

**Fix.** At that level a worker reads the receipts outside that transaction. It locks and updates them by version with
`ON CONFLICT`, which takes no predicate lock. Lookups by tuple id were rejected, since three tuple locks become a page
lock, and an exclusive retry because a paused worker would then block all others.

**Tests.** `SerializableConsumer`.

An independent tester (a model) of that fix found that the store's own reads, which ran at the default level, still failed an `apply`
whose input another client had updated, and that a second connection for each worker exhausted a pooler. Those reads now run at READ
COMMITTED. Even one connection that the workers shared could find the pooler full, so a worker now reads on its own connection,
in a short transaction before the serializable one (`AWorkerNeedsOnlyItsOwnConnection`).

**Cost and limits.** One more round trip for each batch, only at that level. Deleting a page of replies still takes a predicate
lock, and so does `claim_receipts` in the application's own serializable transaction.

## The receiver's own writes

**Found by** an independent tester (a model) of the clients.

**Symptom.** At REPEATABLE READ or SERIALIZABLE, a gateway with steadily expiring messages had none of its others applied. And a default
level that a reload had raised brought the first fault back.

**Cause.** A worker takes its snapshot before it waits for the connection's lock, and the write that it waited for had changed the
receipts. Each connection read the level only once.

**Fix.** At those levels, a worker's claim and its receiver's writes take turns in the process, so that the snapshot follows the write.
A worker reads the level again with each rollback, and the pool with each verification.

**Tests.** `SnapshotConsumer`, `ReloadedConsumer`.

**Cost and limits.** One more round trip a second for each pooled connection. At those levels a worker can wait for a write that waits
for another worker. The application's own transactions at those levels still conflict with such writes.

**Still open** (`VerdictWriteFailsOwnRepeatableReadClaim`): an independent tester (a model) of the clients showed that steady expiries then fail
every claim of that connection until they end. No fix was tried.

**Later.** With the [receipt log](../receipt-log.md), a worker's transaction reads no receipt and locks no row. Both fixes were removed, and their tests remain.
