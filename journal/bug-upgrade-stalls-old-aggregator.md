# A late receipt stops an aggregator of 0.1.0 (open)

**Found by** an independent tester (a model) of operations.

**Symptom.** A gateway was upgraded while the old aggregator still processed one of its messages. That aggregator then
served none of its other gateways.

**Cause.** A trigger refused receipts of a migrated name. Release 0.1.0 writes those of all senders in one transaction,
and retries it without end.

**One attempt was undone.** It dropped that trigger, and migrated a late receipt at the next attach. An independent tester (a model) of
the SQL stores noted that it had given up the fence of `consume()` and `reject()`, and weakened its test: a former owner's verdict
could then win over the owner's, or reach a copy of the outbox that another copy heard differently.

**Why no trigger gives both.** The old receiver reports all verdicts of a transaction once it commits, and otherwise none of them.
In execution 1 the gateway has left it. In execution 2 a copy of that gateway's outbox is still connected, and the new owner has
stored another verdict. The database gets the same statements in both. A commit, with or without the row, gives one message two
outcomes in execution 2, and a refusal stops the other senders in execution 1. The promise against a false outcome wins.

**Now.** The trigger is back, and an open by the tables' owner creates it where a build had dropped it. The old aggregator reports
`storage_failed` with the trigger's text. Restarting it ends the stall, and its unconfirmed messages come again, flagged.

**Tests.** `expect_older_receiver_refused` and `Migration.*KeepsALateReceiptAndRestoresTheFence` for the fence;
`test_late_verdict_stops_old_aggregator` for the stall.
