# No store request before a hand-over

## The problem

A message waited for two store requests before its hand-over: the [commit of its tag](bugs/resubmission-not-flagged.md), which was paced to at most 50 ms, and a read of its
ownership. With PostgreSQL at 40,000 messages/s, 54 of 67 ms passed before `apply`. The tag commit also cost a receiver without a database one transaction in each tick.

Both requests serve the flag. The tag commit lets the store flag a resubmission after any loss of the outbox. The read keeps a former owner from handing a message over, and shows
an unnamed outbox the tags of the others, which share its tag row.

## The rules

**An open stream.** If every effect commits with its receipt (`ReceiverOptions::transactional`), the stream row already has the highest tag that took effect. The attach records
the sender's current stream as *open* in the tag row, and the receiver commits only its lowest tag. The next attach *closes* the stream: it locks the connection row, so that no
claim can follow, and widens the range from the stream row. The claim also replaces the ownership read. P3 and P4 therefore no longer cover a hand-over whose claim is fenced.

- If the ownership continues across a restart of the sender, held messages can still commit. The receiver therefore writes its tags once before that attach.
- An extended receipt has only its last tag. A message whose tag or sequence does not rise is therefore covered like those of `consume()`. A directed test found that tag 0,
  which counts as no tag, is such a message too.
- Unnamed outboxes share a tag row, so the attach of another one ends the ownership of the open stream. A new outbox then opens its own stream, because it usually replaces a lost one. If the former
  outbox returns, it fences the new one once, and neither opens a stream while the other has an ownership. An unnamed outbox in memory never opens one.
- A damaged row of an open stream leaves no upper bound, so all tags from its lowest on are flagged.

**A reservation.** Every other receiver reserves the tags of the next 2 s, at the stream's recent rate, and renews the reservation when half of it is used. A reservation is at most 32 times
each of the last two increases, so one jump of the tags reserves nothing. Only its owner knows which tags are unused. It releases them before the attach of a new start, when the
ownership ends, and after 4 s without a renewal. A restore into the open database can remove a reservation, so the ownership read verifies that the row still covers each tag.

## Options that were not taken

| Option | Why not |
| --- | --- |
| Open streams only for named outboxes, as in the prototype | The default outbox has no name. It kept both requests. |
| Reservations for unnamed outboxes, without the read | A queued original at one receiver could follow its resubmission at another, unflagged, until the next periodic check. Only a clock would bound that. |
| Ask the owner of the open stream to close it, through a contest mark | It avoids the one reconnect of two running outboxes, but makes each wait for the other's receiver, and needs the fence anyway. |
| Trim a reservation inside the attach's transaction | A tag write that is in flight can commit on either side of it. A release before the attach has no such race, and is an ordinary tag write. |
| One transaction for tags and verdicts | A verdict locks its connection's row, and can wait for a slow transaction of the application. Every first message of the shard would wait with it. The two share `CommitQueue`, as separate instances. |
| Updating the tag rows of a store in memory in place, and not publishing a sender's only stream | They saved 2 to 6% and 0 to 3% of the I/O threads' CPU while each tick wrote tags. Reservations remove nearly all of those writes. |

## Measurements

`run --direct` against PostgreSQL on a tmpfs, before the receipt log: 200 unnamed directory outboxes, 8,000 messages/s of 1 KiB, 2 I/O threads, 8 s. One build had a temporary switch for each rule,
and the variants ran in turn. The machine was shared, with a load of 35 to 72 on 32 cores. Latencies are p50/p99 in ms, and the database's CPU is in µs per message, with its start.

| Tags | Ownership read | Latency | Database |
| --- | --- | --- | --- |
| A commit before each hand-over | Yes | 22.6/53.0, 8.0/20.0, 6.8/16.8 | 144, 240, 288 |
| A commit before each hand-over | No | 4.3/9.0, 5.5/14.3, 7.0/33.4 | 311, 223, 185 |
| Reservations | Yes | 4.9/13.6, 9.2/29.0, 3.1/13.4 | 146, 112, 153 |
| Open streams | Yes | 5.2/19.5, 4.5/12.8, 4.8/20.3 | 134, 153, 140 |
| Open streams | No | **2.4/9.0, 2.3/6.0, 2.1/15.6** | 146, 179, 127 |

All these runs were valid and had no violation. A first pair gave 13.5/33.9 and 4.5/18.1. In a series at a load of 51 to 103, 14 of 15 runs were invalid; its p50 was 20 to 27 ms with both requests and 3 to 10 without.
The runs show the gain of both rules together, but are too noisy to rank them.

In the simulated `crashes`, which uses reservations, 31,307 of 359,352 first hand-overs were flagged before (8.71%) and 31,248 after (8.70%). Other changes lie between the two builds.

**CPU.** With receipts in memory, 600 connections and 20,000 messages/s, tags now take 0.3% of the I/O threads' samples, receipts 4.5%, fingerprints 1.8% and `malloc` 2.3%. The profile is flat.
A pointer to the newest stream mostly moved its cache miss from `find_stream` to the callers (1.4 to 1.1% in all), and was not kept. Hash tables for the streams of the receipt log took their lookups
from 2.3 to 1.9% of a consumer's samples, in one profile each, the second of an invalid run.

## Tests

`OpenStreamTest`, `TagReservationTest`, `UnnamedOutboxesTest` and `TagWriteRateTest` in `tests/sim`, with 15 planted bugs, and `OpenStreamsTest` and `ConsumerResubmission` in `tests/store`. For a transactional receiver, the oracle compares the
hand-overs of a batch that commit, in both orders. Some fault seeds now claim 16 messages in one transaction, and extend receipts.

Three tests of `OwnershipTest` and one of `OutcomeTest` asserted what these rules replace. As `SharedStoreTest` they keep their assertions with `consume()`. With claims they do not count fenced hand-overs, and two
unnamed outboxes must reconnect exactly once each.
