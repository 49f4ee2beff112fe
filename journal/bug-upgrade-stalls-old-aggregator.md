# A late receipt stopped an aggregator of 0.1.0

**Found by** an independent tester (a model) of operations.

**Symptom.** A gateway was upgraded while the old aggregator still processed one of its messages. That aggregator then
served none of its other gateways.

**Cause.** A trigger refused receipts of a migrated name. Release 0.1.0 writes those of all senders in one transaction,
and retries it without end.

**Fix.** That trigger is gone, and an open with the tables' owner drops an existing one. Old attaches are still refused
and old claims fenced. A late receipt is stored, as 0.1.0 does after any takeover, and the next attach migrates it.
Ignoring it was rejected: an old sender could hear a verdict that no store has.

**Tests.** `Migration.SqliteKeepsALateReceiptOfAnOlderReceiver` and its PostgreSQL twin. The tester's script passes with
the real 0.1.0.

**Cost and limits.** As between two receivers of 0.1.0, a `consume()` of the old one is not fenced. The verdict that the
new store has first stands.
