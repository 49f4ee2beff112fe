# An oracle that models the disks

## Problem

The oracle knew which faults had been injected, but not what they had left on the disks. Each exemption
therefore applied to a whole sender name for the rest of the run, and each expectation was dropped as soon as a
second fault made it uncertain. 100,000 seeds passed while the audit found that a sender missed `outbox_behind`
after both disks were restored (its seed 3015). The oracle had stopped expecting that report after any loss of
receipts, after a second rollback and when the sender stopped.

## Options

| Option | Verdict |
| --- | --- |
| Narrow each exemption with more timestamps | Tried before (`evicted-streams.md`). A snapshot's time says nothing about its contents once two histories exist: a later backup may lack what an earlier one has. |
| Ask the receiver's core what it holds | Exact, but a wrong eviction would then excuse its own effects. |
| **A model of each disk, copied with every snapshot** | Chosen. A restore puts the model back, so any number of restores and clones needs no further case. |

The model of a store is the set of messages whose receipts were ever committed to it. It is fed by the calls that an
application's own store would see, and ignores deletions. The model of an outbox is the set of outcomes that it has
reported; with what a start recovers, that is exactly what it knows. Two more observations were needed, both from the
wire: which streams an attach request lists, and when a session last had a packet.

## What each exemption became

| Check | Before | Now |
| --- | --- | --- |
| A flagged repeat although the store has a receipt | Any message in a world with a standby whose receipt came after some attach | Another process wrote it, without a transaction, after this one first read the store in that epoch; or it is a lost range that was written back after that read |
| A gap in the order | Any predecessor of a name with many starts and a rollback | Each skipped message is suspect (below), and is never handed over afterwards unless the store is replaced |
| No `receipts_lost` after a clone's redelivery | One message cancelled the report for the name | Only that message; every other one must be in a range, at both ends |
| `unknown` | Any message of a name with many starts and a rollback; any settled one after a rollback | That message is suspect, or its own receipt was lost, or more than 128 rejections follow it |
| Needless `receipts_lost` | Anything after a rollback or a disconnect | Each message in each range has lost its receipt or is suspect |
| Needless `outbox_behind` | The same; not checked at the receiver | The outbox lacks a stored message, or another one has brought back a lost or evicted stream, or the store is a foreign copy |
| Missing `outbox_behind` | Expected only after a first rollback | Expected at every first attach whose read has a receipt that the outbox lacks, outboxes in memory included |
| A repeat for an original that was never attached | Allowed | Removed |

A message is *suspect* if an attach lists its stream when more than the kept number of other streams were attached
since that one was created or last attached, or when it was never attached and its wall time is no later than that of
an *older* stream which may be evicted. The word "older" matters: without it, every long-running sender is behind the
start time of some evicted stream. The only outbox of a name is never suspect.

New checks came for free: an outcome needs a committed receipt, a finished drain has stored every receipt, and
`settled_tags` covers exactly the settled messages of as many streams as it may list.

## What `outbox_behind` cannot promise

Taken literally, "whenever the store has a receipt that the outbox lacks" would tell a wiped outbox at every start
for ever. My first version remembered whether the outbox had been told, and failed 37 of 3,000 seeds. It was too weak,
because a restored store must tell it again, and too strong for a receipt that arrives after the comparison. The rule
now has no memory, and two exemptions:

- The outbox had a session after the other stream appeared, for a stream that then had no verdict. That session had
  its own comparison, and the outbox has continued since.
- The store has no verdict of any listed stream, and the receipt's sequence and start time are below all of
  theirs. An outbox lists only 8 finished streams, so such a receipt looks like its own past.

## Schedules

Independent faults almost never line up as these cases need, so four faults have several steps: a lost attach reply
(triggered by the attach itself), repeated restores with a backup before each, a second sender that restarts up to 100
times, and backups that are restored after their eviction. A fifth is the drain, clone and restore that
`unflagged-repeats.md` describes. A third of the worlds now keep 16 streams.

On the code of be3fbb3, 27 of 6,000 seeds then missed `outbox_behind` and 4 repeated a message unflagged. The five and
the one trace that I read show the audit's bug and the drain case. That version of the oracle still raised about 3
false alarms in 10,000 seeds.

## Bugs in the new eviction code

Each has a directed test that fails without its fix, or a planted patch that random seeds catch.

| Seed | Bug | Fix |
| --- | --- | --- |
| 26114 | A recovered stream got its successor's index, and the comparison skipped equal indexes. A backup that listed only the first got no `outbox_behind`. | Streams are ordered by index and then by sequence. |
| 17855, 19898 | Renewals all took the newest index. Streams that were attached last tied with older ones and were evicted first. | Each renewal takes its own index. |
| 51, and 2% of all seeds | A stream whose messages the application only held took one of the 8 entries of `settled_tags` from a stream with tags. | Streams with a verdict sort last. |
| 5413 | **A message took effect twice.** Two receivers attached one name 14 µs apart. The fenced one renewed a stream under a fresh index just after the other had deleted it, and the renewal then vouched for receipts that were gone. | A renewal names the stream's last verdict, and is void if the store lacks it. |
| 4574 | My fix of 5413: a former owner named a verdict that it remembered from before the eviction. Its renewal was void at once, and a new message ended as `unknown`. | Only a verdict at or above the trusted sequence is named. |
| 56700 | A former owner remembered the verdicts of an evicted stream. After a lost reply it combined them with the stream's new index, and a backup got no `outbox_behind`. | Only verdicts in the latest read count. |

For 5413 I also considered writing the stream's receipts again with each renewal. That restores a deleted stream, but costs
up to 65,536 rows, and the SQL stores refuse a summary that they cannot confirm. Naming the *first* verdict would fail: a stale
summary can bring it back without the later ones.

## Wrong guesses in the model

Most failing seeds were the oracle's.

| Seeds | The model assumed | In fact |
| --- | --- | --- |
| 9705, 14240 | A stream is attached at the moment of an attach | It stays attached while its session lasts, up to 30 s after its sender has died. This also made the check stricter: a sender that stays connected is no longer excused. |
| 10555 | Every accepted attach renews its streams | Only once a packet follows. |
| 21267 | A stream's rank follows its last packet | Ranks change only when some stream of the name is attached. |
| 17078 | Once a stream is back in the store, it is safe | If a clone brought it back, the original's later messages are still suspect. |
| 3088, 5306 | A snapshot has only receipts whose commit succeeded | It also has those of a failed sync. |
| 22731 | The only outbox of a name causes no report | A request that outlives its process can list streams that were evicted meanwhile. The receiver then reports `receipts_lost`. |
| 44895 | A receipt with a tag gives its stream a tag | Not if a forgotten range overlaps it. |
| 65169, 78573 | A session renews its streams at once | Another receiver knows of it only if the renewal was committed before its read. |

Seeds replay only on their own commit, so these numbers are of the commits on which they failed. Those that found
library bugs are in the test suite, except 4574, which takes 1.5 s and has a directed test.

## Runs

| Commit | Seeds | Failed |
| --- | --- | --- |
| bd588ae | 1 to 100,000 | 4: 56700 in the library; 44895, 65169 and 78573 in the oracle. All are fixed. |
| 7ea8150 | 200,001 to 250,000 | 1: 229192, in the oracle |
| 8db43f8 | 1 to 50,000 | 0 |
| efdc072 | 300,001 to 325,000 | 0 |
| 05ca12e | 1 to 100,000 | 0 |
| 47f6817 | 1 to 100,000 | 0 |

In 229192 an old outbox brought back the lost ranges of two streams whose successors the store already had. The library
ranks them with those successors, and rightly gives no `outbox_behind` to an outbox that has continued since. The model
ranks them by their own first attach. With the earlier of the two times the seed passes; that change is in the last
two runs.

## Planted bugs

All 47 were caught again on 47f6817. At first, five patches survived 2,000 or more seeds and every directed test.

| Patch | Cause | Now |
| --- | --- | --- |
| A renewal outlives its eviction | Nothing gave a former owner an outdated renewal. | A new test |
| A renewal vouches for the whole stream | The stream that came back was never renewed between two backups. | A new test |
| Renewals share an index | Its test stopped failing when renewals came to depend on idle streams only. | The test has more idle streams. |
| A takeover ignores the lease | Its test could not fail. The original was silent, so every message was flagged, and the transaction's epoch check stopped the primary anyway. Only one seed, of the earlier schedules, had caught it. | The test has load, and uses `consume()`. |
| The horizon's start time may fall in memory | It changes nothing: every attach merges the stored maximum first. | Dropped |

## Second readings

- efdc072 requires `outbox_behind` for a later start time too, and allows a needless one if the first listed stream has lost
  receipts and an older stream has a later wall time. Both conditions are needed for that report, so it is no wider than
  the library's rule, except that the older stream need not have a receipt.
- b6ac292 halves the budget of `SilentSendersLoseTheirReservations`, so that one silent sender holds all of it instead of
  two. Its checks are otherwise the same.

## Still not checked

- The reasons for flagging a first hand-over; a receiver that flags too much passes the random seeds.
- That few starts with a clock far ahead leave the horizon alone. Only a directed test covers it.
