# Two bounds omit a rollback report

Both are open. **Found by** a review of the documented limits. Each needs two running copies of one outbox. The designs below were worked out and not built, because each changes a stored format,
and the earlier changes to these reports had false reports in as few as 6 of 100,000 seeds.

**Tests.** `KnownReportIssue` has each case on both sides of its bound. The case inside passes, and the one outside is expected to fail.

## `receipts_lost` behind 128 undelivered ranges

**Symptom.** The store is restored, and a copy of the outbox gets `rejected` for a message that the original had heard as `delivered`. The original gets no report if 128 or more separate ranges were not delivered after that message.

**Cause.** The request has only the latest 128 ranges. Earlier sequences are checked for the presence of a verdict.

**Design.** Both ends add a hash of each refused sequence that they trim to a sum for its stream. Each still has its ranges above its own trim point, so they can compare the sums at the higher of the two.
A difference reports that stream up to that point, and the store then takes the sender's sum, so that the report comes once. A count does not do, because two opposite changes cancel.

**Cost.** 16 bytes in the stream row, and for each listed stream in the request and in the attach state, which every commit restates. The sum must omit the sequences for which the sender has `unknown` although the store has a verdict.
The store does not know those once the sender has trimmed them, so the sender needs a count of them too, and such a stream can only be reported as not compared.

Reporting every trimmed prefix as not compared is no fix: each sender with 129 rejections would stop its connection at each start.

## `outbox_behind` behind 8 starts

**Symptom.** A copy has had its report. The original then settles a message from before its latest 8 starts, and the copy gets no further report. A resubmission of that message is flagged.

**Cause.** A reply has the latest 8 streams that the request does not list, in the order of their first receipts or moves.

**Design.** [The earlier argument](../proof-of-own-streams.md#the-latest-8-are-a-sample) that any bounded reply omits a stream is true, but only a stream with pending messages can get a late receipt, and an attach lists at most 1,024.
The connection's row can keep the ids and settled ends of those streams. An attach that does not list them reads their rows, and adds those that have advanced to its reply. The ids must stay until every copy has compared them,
so the row keeps the latest ones, and says when it has dropped any.

**Cost.** 24 bytes in the connection's row for each unfinished stream, and as many more reads when the outbox changes. Claims and writes are unchanged.

| Option | Why not |
| --- | --- |
| A count of receipts in the connection's row | Each claim would write a row that it now only locks, and a restore rewinds the count. |
| Each attach moves the unfinished streams to the top | It fails from 8 unfinished streams on, and changes the order of `settled_tags`. |
