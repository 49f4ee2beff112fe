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

## Second design: a horizon in time

The three documented cases above all break "a new message is never taken for a duplicate", and one breaks
exactly-once. The sequence horizon protects only an outbox whose sequences never fall, so after 1,024 starts
(three years of daily restarts) a replaced disk turned healthy messages into `unknown`.

No bounded receiver can tell every unseen stream from every evicted one. The aim was therefore a limit that
can be stated in a sentence, and that a healthy deployment does not reach.

| Option | Verdict |
| --- | --- |
| Keep every stream in a durable store | A directory store holds its state in memory, and each attach reads all rows of the name. It needs a cap anyway, and so the same rule at the cap. |
| A horizon for each outbox, from an identity in the stream id | Solves two outboxes under one name, but not a restore or a clone, which share the identity. The table of identities needs its own horizon. |
| A logical clock in the outbox | A wiped outbox starts at 0 again, like its sequences. |
| The sender's monotonic age of its stream | Exact only while one receiver has owned the name for all that time. |
| **The wall-clock start time in the stream id, together with the sequence horizon** | Chosen. |

I had rejected the last one for three reasons, and none held. Old random ids do not saturate the horizon if
new ids carry a 24-bit marker, and unmarked ones count as time 0. The core needs no clock, only one value in
the connection's configuration. And a wrong clock is safe, because the time is part of the identity: an evicted
id is at or below the horizon by construction. A message is suspect only below *both* horizons, so an intact
outbox needs no clock at all. The echoed stream index left the wire, and with it the exception for a sender that
had never been attached, which was the one way to a second effect.

One start with a clock in 2099 would have moved the horizon there for good. Evicting in the order of start times
fixes that, but evicts a start from 1970 at once. The order is therefore by use, and only among the oldest
streams do the 64 latest start times stay.

**A hole that the manual understated.** Streams were evicted in the order of their *first* attach. A daemon beside
a command that runs every minute under the same name was the oldest stream after a day, and was evicted in the
first second for which it was detached, for example across a restart of the receiver. Attached streams are now
*renewed* in the store, with a receipt whose range is empty. A name with one outbox and a sane clock never gets one.

## What counts as proof that a stream lost nothing

This took six attempts. Each review was by another model, which had written none of the code.

| Rule | Broken by | History |
| --- | --- | --- |
| Any real verdict below the horizon | A new Spin model, at depth 11; also a review | An evicted stream returns. The application commits a new message before the library has stored the `forgotten` verdicts of the old ones, and the receiver crashes. The verdict now vouches only for later messages. |
| That, or a renewal, which partly known streams do not get | A review, with six directed tests | Evidence can outlive the eviction: in a read that raced with the deletion, in a former owner's memory, or in its late `consume()`. |
| The same, but evidence is void once the horizon has passed its stream index, and a renewal says from which sequence it vouches | The simulator, once in 25,000 seeds | A receiver that has just been fenced renews a stream with a fresh index while its successor evicts it. A renewal now also names the stream's last verdict, and is void without it. |
| That, with the witness | A second review | Starts without messages take indexes only in one receiver's memory, so its late `consume()` can carry an index above the other's horizon. |
| Only a renewal, with its index, trusted sequence and witness | A directed test of a limit that I had only documented | A paused receiver's deletion lands after the stream has continued at the standby. The standby's next renewal names a later verdict, which the deletion spared. |
| **The same, with the first and the last verdict as witnesses** | Not so far | Verdicts still count for ids without a start time, whose releases wrote no renewals. |

The review proposed one fix for each history: refuse the attach, rebuild the memory at a takeover, and keep an
index. The index alone covers all three, as every receipt already carries one. The trusted sequence then replaced
two special cases ("do not renew a partial stream", "do not renew before lost ranges are written back"), and a
takeover no longer drops anything from memory. A deletion now removes only what its horizon covers, since the
stream may be back before the store applies it.

The fifth step removed code. A stream with a sane clock needs no proof while it is among the kept ones, and
any other gets a renewal at its first status, so verdicts had never been needed as proof.

Random schedules found neither of the first two: 6,000 seeds passed with the first rule. They need a stream to return in the
moment of its eviction. The model has one stream and lets the horizon rise freely, which is both smaller and more
general than my first one with three streams.

All of this is needed because `commit_receipts` has no epoch check; fencing every write would be simpler, and would
change the store interface. The model does not have the witnesses, or a renewal with a fresh index from a second
receiver. Two directed tests and the random schedules are the only evidence for those.

## Mistakes on the way

- Giving a recovered stream its successor's index hid `outbox_behind` from a backup that listed only the first.
  Renewals that all took the newest index tied, and were evicted early. The stricter oracle found both in minutes.
- Renewing by distance from the newest index renewed 960 of the 1,024 streams of one attach at once. The bound in
  `SenderLimitsTest` caught it (4,227 rows against 4,096). The distance is now to the newest *idle* stream.
- Renewals count against no memory budget. With a failing store, a sender that lists 1,024 empty streams in each
  attach had 627,340 changes queued after 300 s. Its attaches are now refused above 4,096. With a healthy store it
  still causes about 2,000 a second, which is less than tiny messages would; I left that.
- `receipts_lost` named 9 of 20 lost messages, because an outbox lists only 8 finished streams. The review and the
  audit found it independently. One range with an id of zeros now covers the earlier streams. It first began at
  the store's last receipt, but a backup taken under load has holes below that (7 of 10 audit runs), so it begins at 0.

## A report that depended on its own attach

The audit's seed 3015 missed `outbox_behind`. The first attach marked the listed streams' lost ranges as decided,
under new indexes, so the second attach saw an outbox that was newer than everything. It needs no packet loss: a
sender drops its first reply when the store id has changed within its quiet time. Remembering the report would not
survive a restart of either end, so the comparison now ignores whatever an attach can add: only a real verdict
shows that the outbox has continued here, and no index is ever raised. The oracle had dropped its expectation after
any loss of receipts; without that exemption, 27 of 6,000 seeds fail on the old code.

A store that knows none of the listed streams cannot order them by index. It used sequences, and so missed a backup
that was restored after both disks had been wiped and used again (the audit's seed 6001). Start times now decide
too. The price is a needless report when an old store meets a clock that went back, in which case `receipts_lost`
has already stopped that sender.
