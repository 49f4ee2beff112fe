# A consumer called `apply` again without the flag

**Found by** a review of the promises that had become weaker.

**Symptom.** After a split, a rejection or an outage of the database, `apply` got a message again while `redelivered()` was false. An effect outside the transaction, such as a log line or a notification, repeated without a sign.

**Cause.** Only the receiver's queue set the flag, at a hand-over. A worker repeats a batch without returning its messages to that queue.

**Fix.** `BatchTransaction::call_apply` flags a message before each call after the first, trials included. Python, C, Go and Java convert the messages for each call, so they follow.
Setting the flag after a call would have been shorter, but `handle_failure` would then see a first failure as a repeat.

**Cost.** One boolean for each held message. The other messages of a batch that fails are now flagged, so an `apply` that looks flagged messages up does so more often.

**Test.** `ConsumerTest.EachRepeatedCallOfApplyIsFlagged`, for SQLite, libpq and both driver styles. All four fail without the fix.

## What remains

A transactional receiver that has lost its connection still hands over what it had queued, unflagged. Its claim fails, so no row repeats.
Closing that gap takes a read of the ownership before each hand-over, which [was removed for its latency](../tags-without-a-commit.md#measurements).

That read was switched on again for three alternating pairs of `run --direct`: one PostgreSQL consumer, 50 directory outboxes, 3,000 messages/s of 1 KiB for 8 s, on a shared machine with a load of about 90 on 32 cores.
No run had a violation, and the first one was invalid.

| Ownership read | p50, ms | p99, ms | Aggregator's CPU, µs per message |
| --- | --- | --- | --- |
| No, as shipped | 3.0, 2.6, 2.4 | 12.4, 8.6, 6.6 | 92, 85, 92 |
| Yes | 3.6, 3.3, 3.2 | 11.0, 10.0, 8.4 | 105, 106, 115 |

The read costs about 0.7 ms and a fifth more CPU with a database on the same host. A distant database adds its round trip to each batch.
