# A late receipt stops an aggregator of 0.1.0 (partly open)

**Found by** an independent tester (a model) of operations.

**Symptom.** A gateway was upgraded while the old aggregator still processed one of its messages. That aggregator then
served none of its other gateways.

**Cause.** A trigger refused receipts of a migrated name. Release 0.1.0 writes those of all senders in one transaction,
and retries it without end.

**One attempt was undone.** It dropped that trigger, and migrated a late receipt at the next attach. An independent tester (a model) of
the SQL stores noted that it had given up the fence of `consume()` and `reject()`, and weakened its test: a former owner's verdict
could then win over the owner's, or reach a copy of the outbox that another copy heard differently.

**Why no trigger always gives both.** The old receiver reports all verdicts of a transaction once it commits, and otherwise none of them.
In execution 1 the gateway has left it. In execution 2 a copy of that gateway's outbox is still connected, and the new owner has
stored another verdict. The database gets the same statements in both. A commit, with or without the row, gives one message two
outcomes in execution 2, and a refusal stops the other senders in execution 1. The promise against a false outcome wins.

**Fix.** A receipt with the owner's own verdict contradicts nothing. So the row of a stream of 0.1.0 now ends with its latest 512 runs of
verdicts, in a fixed layout. The trigger refuses a late receipt until one of them covers it with the same verdict and code, and then
skips it, so that the old receiver's next retry commits. An open by the tables' owner replaces the trigger of an earlier build. A table
of its own would have needed new grants, and a statement in each claim.

An independent tester (a model) of this fix showed that 8 runs were too few, and that the old aggregator's role could not read the row;
PostgreSQL's trigger now has its owner's privileges.

**Tests.** `expect_older_receiver_refused`, `Migration.*KeepsALateReceiptAndRestoresTheFence` and
`*SkipsALateReceiptOnceItHasTheSameVerdict`. The tester's script passes with the real 0.1.0.

**Cost.** 32 bytes for each run in the row of such a stream. The old aggregator reports `storage_failed` until the new one has settled the message.

**Still open** (`test_late_verdict_stops_old_aggregator`): the stall lasts until a restart if the new owner's verdict differs, or never
comes, as for an outbox in memory. By reading, it also does if over 128 later rejections have trimmed the row, or if the late receipt is
the one in 128 that starts a compaction, whose check misses the migrated rows.
