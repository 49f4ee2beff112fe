# Backups that are older than the kept streams

## Problem

A receiver kept 64 finished streams of a name. A restored backup of an older one looked like a stream
that had never been delivered, so its messages took effect again, even inside a transaction. Memory per
name must stay bounded, and a stream that really was never delivered must still get through.

## Options

| Option | Why not |
| --- | --- |
| A tombstone for every stream | Exact, but a sender that restarts in a loop grows it without bound. |
| A Bloom filter of evicted ids | A fenced receiver may still write, and would replace bits that its successor has set. Receipts merge only as ranges. |
| A start time in the stream id, and a horizon in time | Safe with any clock, but existing ids are random and would saturate it, and the core has no wall clock. |
| An outbox identity in the stream id | Helps a wiped outbox, not a restored one. |
| A horizon in sequence numbers alone, with 64 streams | Sequences continue across streams, so evicted ones are simply the low ones. But a wiped outbox starts at 0 again, and every name would have a horizon within months. |

## Decision

The sequence horizon, behind 1,024 kept streams. Streams beyond the latest 64 are merged into one or two
receipts each, so 1,024 of them are fewer rows than 64 unmerged ones (up to 128 each) could be. The
horizon is a reserved receipt, so no store's format or interface changes, and a stale writer cannot lower
it: a compaction replaces only receipts that end at or below its own.

A message is answered as `forgotten` only if it lies below the horizon, and its stream has no real
verdict there. Two details came from trying to break that rule:

- Two backups of the same run, restored one after the other. The first makes the stream known again, and
  the second has more pending messages. Hence "no real verdict" instead of "unknown stream".
- The *current* stream of a wiped outbox is below the horizon too, and must never be taken for a duplicate.
  But a running sender's stream can be evicted while it is cut off, if another sender of its name restarts
  1,024 times. The horizon therefore also has the highest evicted stream index, and the sender echoes a
  lower bound on its own index from its first attach.

What remains: after more than 1,024 starts, an outbox below the horizon that restarts before its stream's
first receipt hears `unknown` for what it recovered. That loses no truth, but the application must resubmit.
A sender that has never been attached has no index to echo, so its stream always counts as new; a copy
of it would have to start 1,024 times in that state to cause a second effect.

Simulated worlds keep 32 streams half of the time. They showed two more effects, both of which need that
many starts: a store copied from another receiver brings its horizon along (125284, 138202), and an attach
that was delayed past its streams' eviction causes a needless `receipts_lost` or `outbox_behind` (224089,
375680). The oracle allows these for a name with more starts than kept streams, under the conditions below.

## Independent review

A review of the code and the oracle reproduced three effects that the random schedules had not reported.
Each now has a test in `EvictionTest`, and a row in `docs/guarantees.md`.

| Finding | Result |
| --- | --- |
| A clone delivers a message of an original that has never been attached, and restarts until that stream is evicted. The original's repeat was not flagged. | Fixed: the reply's exclusive time is 0 if such a sender's stream starts below the horizon. The second effect remains possible. |
| A wiped outbox stays below the horizon until its sequences pass it. Any start without a receipt, not only the first, makes its stored messages `unknown`. | Documented. The proposed fix was to trust a stream that is listed after one with a real verdict. But restoring an older backup keeps that predecessor in use while the stream is evicted, and the newer backup then repeats a message: `StreamEvictedBeforeItsPredecessorRepeatsNothing` fails with that fix. |
| A running sender is cut off while its stream is evicted. Messages that it submits during the outage end as `unknown`. | Documented. The attach does not say when a message was stored, so the receiver cannot tell it from one that a clone has delivered. |

The oracle exempted every name with more starts than kept streams from two checks. It is now narrower:

- A copied store excuses `unknown` only at the aggregator that has the copy. A rollback still excuses it
  for the whole name. Requiring also a later start of the name, and a settled message with at least that
  sequence, failed 4 of 173,000 seeds (70022, 91207, 131923, 143433). In 131923 and 143433, a running sender
  with a restored outbox heard `unknown` for new messages right after a reconnect. In 131923 the echoed index
  came from the remaining receipts alone, and so was below the horizon's from the start; that is fixed. In 143433
  the horizon passed the echoed index before the stream had a receipt. The other two are recovered streams
  without a receipt. Those three are the documented cases.
- A needless `receipts_lost` or `outbox_behind` needs a rollback, a disconnect, or a process that stopped
  before it connected. This still applies to the whole name for the rest of the run.

It has one new exemption, for the flagged repeat of the first finding. Three others remain wider than
needed:

| Function | Exemption | What it also allows |
| --- | --- | --- |
| `check_repeat` | A fenced receiver's late `consume()` | A flagged repeat of any message in a world with a standby, if its receipt came after the process's first attach since the message's acceptance. It does not check that another receiver wrote the receipt. |
| `check_order` | A gap in the order | A skipped predecessor that may have been evicted, even if it does not end as `unknown`. |
| `record_verdict` | No loss report after a clone's redelivery | One redelivered message cancels the expected report for all lost receipts of the name. |

The planted bug `delayed_packet_renews_the_lease` had been removed, and no test caught it: with one store,
the store's lease hides it. It is restored, and
`OwnershipTest.DelayedPacketIsFlaggedAfterAMoveToAnotherStore` catches it with two stores.
