# A long outage flagged a durable outbox's backlog

- **Found by** an independent tester (a model) of the core.
- **Symptom.** With a SQL store, every message stored during an outage of over 30 s was flagged, although the receiver kept running.
- **Cause.** The receiver drained the idle ownership, and [no drain record of a shared store counts](restored-store-hides-a-copy.md) for such an outbox.
- **Fix.** It keeps the ownership (`OwnershipRetention`). A copy at another receiver must leave a contest mark for 1.25 s. So while checks that find
  no mark follow each other within that time, no copy has had the connection, whatever was restored. A mark or a longer gap drains it.
- **Test.** `NeedlessFlagTest.ReconnectAfterALongOutageFlagsNothing` and `RetentionTest.PausedReceiverDoesNotKeepAnIdleOwnership`.
- **Cost.** The ownership of a dead sender is checked for 24 hours.
- **After a sender's `close`** the receiver still drained, so what the next start stored before its attach was flagged; an independent tester (a model) of this fix
  showed that. It now keeps that ownership too. A start at another receiver therefore waits 1.25 s. `NeedlessFlagTest.GatewayRestartFlagsNothing`.
- **A regression,** found by an independent tester (a model) of this fix: a gap between checks from before the session's timeout was forgotten, which left a repeat
  unflagged. A gap now counts until the next attach.
