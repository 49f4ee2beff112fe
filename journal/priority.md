# Priority

At 10 Mbit/s, a payment took 35.6 s behind 60 MB of backlog, even with `ordered = false`. A second `Sender` with its own outbox took 0.02 s, but 17 s when the consumer was the bottleneck.
The target was at most 100 ms more than on an idle connection, plus the batch that is being applied. [docs/priority.md](../docs/priority.md) describes the result.

## Where the second order lives

| Option | Judgement |
| --- | --- |
| A flag in the same sequence space | Not built. The window, the outbox's reads and the receiver's admission all advance in sequence order. |
| `urgent` as an option of `connect` and `connect_group` | Built first, and never merged. Its p99 was 10 to 13 ms beside a backlog on a 10 Mbit/s loopback, and 1.4 to 3.5 ms without. It left the receiver unchanged, so it did not help against a slow consumer, and the application had to merge two connections' tags. |
| `SendOptions::priority`, with a hidden second connection that always attaches | Not built. Every sender would pay an attach and a row for each connection. |
| The same, opened on demand | Chosen. The wire, the outbox's records and the store's rows are unchanged: the receiver reads the class from the name `NAME/urgent`. |

Opening on demand has one hard case: an outbox that was restored or wiped does not know that it had a lane, and would miss its `outbox_behind`. A group's first attach already lists its connections.
A plain connection's first attach now reads two more ranges of at most one row, and names the lane if the store has it. The base connection then waits for the lane's reply, as a group's connections do, so a resubmission is flagged in either class.

A sender that was reverted with its memory makes no first attach. At first it therefore got no report for a lane that its snapshot lacked, and a resubmission with normal priority was not flagged.
Each later attach now reads the lane's connection row in the query that loads its other rows, and names the lane if that row exists.

The same check found that the connections of a group, and the two of a plain connection, shared their tag ceiling only until each had had its first reply. After a revert, a resubmission on another
lane was not flagged, with or without priorities. They now share it after every reply. `ResubmissionRevertTest` has the four cases.

Holding all connections at every later attach was not built. It would delay each failover by the slowest attach, and would still leave a case: a session that has no packet of the discarded run
continues without an attach, before another member can tell the sender of the revert. [A later rule](group-resubmissions.md) holds them only after evidence of a revert.

## The outbox's writes

| Option | Judgement |
| --- | --- |
| An urgent write passes the waiting normal ones | Rejected. After a crash the stored messages are no prefix of the accepted ones, so no single `last_stored_tag` is true: continuing after the higher tag loses messages, and after the lower one repeats them. It is the planted bug `urgent_write_passes_earlier_messages`. It would also still wait for the commit in progress, of up to `send_buffer`. |
| A constant bound on the unsynced normal bytes | Not built. By calculation, 4 MiB take 200 ms on a card that writes 20 MB/s, and 1 MiB limits a disk with syncs of 5 ms to 200 MB/s. |
| A bound that follows the measured commits | Chosen. It is what the disk writes in 25 ms plus two syncs, applies to reads too, and only once a lane is open. |

On a simulated disk of 20 MB/s that is writing and reading 60 MB, an urgent message takes at most 84 ms, against 24 ms when idle, and over 230 ms without the bound.

## The last stored tag

[The order of tags](bugs/last-tag-skips-waiting-send.md) has since replaced this choice for programs with increasing tags. The core still keeps a tag for each class.

At first `last_stored_tag` covered both classes. A high message could pass a normal `send` that waited for room, and an application that continued after that tag lost the normal message.

| Option | Judgement |
| --- | --- |
| One tag that stays below every refused or waiting `send` | Not built. It needs a new outbox record, and misses a message whose `send` has not begun, as when one thread for each class reads the same table. |
| A tag for each class, also with `increasing_tags` | Chosen. It is true for any interleaving, and the outbox already had both values. `Group` gains `get_last_high_priority_tag`. |

The price falls on a program with one counter for both classes, which must start it above both tags. Writes still keep the order of acceptance, so the higher tag covers every accepted message.
The simulator checks both properties; the planted bug `last_stored_tag_covers_both_priorities` fails at seed 544.

## A plain connection that joins a group

Its pending high messages stay on `MEMBER/urgent`, and new ones take `GROUP/urgent`. In `UrgentOrderTest`, ten small new messages were handed over before ten recovered ones of 100 kB.

| Option | Judgement |
| --- | --- |
| Refuse a high `send` until the former lane has drained, as for a moved key | Not built. A gateway that is offline could accept no payment. |
| Accept it, and let the group's lane attach but not transmit until then | Chosen. It stores nothing, since each start finds the same pending messages. An unordered high message waits too. |

## Memory and the hand-over

Serving all urgent messages first lets a sender take a slow application for itself. Serving them first only in their sender's turn leaves them a whole round behind, which is 250 ms of work for each waiting sender.
So a sender borrows: it may be two turns ahead in memory and one batch in the queue, and repays with its next turns.

A receiver whose application holds all memory grants no turns, so a debt would never be repaid. While the delivery queue is empty, 64 KiB for each sender therefore cost no debt.

The reserve is permanent if the budget has room for 16 largest messages, since the first urgent message may find the memory full. In a smaller budget it would cost a program without priority one of its few large messages, so there it exists only while a lane is attached.

A consumer commits a batch as a whole, so an urgent message at the front of a slow batch gains nothing. It gets its own batch if the previous one took over 20 ms. Always separating them was not built, as it would double the commits at 1% of urgent messages.
Shortening the normal batches was not built either: a batch that is slow because of its commit would lose throughput, and `max_batch_size` already bounds the wait.

## Each part alone

The longest time to the outcome in `tests/sim/priority_test.cpp`, simulated. Each row removes one part with its planted bug.

| Part | Backlog | Idle, ms | With it, ms | Without it, ms |
| --- | --- | --- | --- | --- |
| The session's packets | 60 MB of 8 KiB or of 4 MiB messages on 10 Mbit/s | 26 | 33, 38 | Over 530, with the normal class first |
| The choice of the path | Paths with round trips of 20 and 400 ms | 25 | 32 | 224 |
| The order of the sessions | 4 receivers on that uplink; an urgent message of 100 kB | 134 | 137; 190 after later changes of other parts | 454 |
| The bound on writes | 60 MB on a disk of 20 MB/s | 24 | 84 | Over 230 |
| Admission ahead of turns | 10 ms for each message; 1 or 30 senders | 24 | 34, 25 | Over 1,030 |
| The hand-over ahead of turns | The same | 24 | 34, 25 | 34, 284 |

`peak.toml`, simulated, has the same `messages.csv` byte for byte before and after these changes: p50 24.3 ms and p99 59.0 ms.

With one sender that marks everything high and 1 to 5 that do not, all behind a slow application, that sender got 754, 752, 1,477 and 454 messages through. The means of all senders were 749, 751, 1,498 and 478. Without the repayment in memory, the last two were 2,500 and 2,338.

## What went wrong

- The first reserve let a turn's request equal the whole budget, so that it never fitted. Requests are now cut to the budget less the reserve.
- The ready queue divided by zero when its only urgent arrival had been removed. 2% of the fault seeds with priorities found that.
- A lane drew its stream id when it was opened. After a revert, the random source repeated the id of another run's connection, and the store refused the lane for ever. One of 4,000 revert histories found that. The id now follows from the start's.
- The simulator met the target on the uplink at once, and real sockets missed it with up to 158 ms against 27 ms, always from 2 to 4 s into the backlog. The first guess was the competing window, which starts then.
  A trace showed a real second flow: the sender's own [trial of TCP](tcp-paths.md), which fills the line's buffer. A sender with a lane now postpones that trial by 5 minutes, unless an earlier one found a throttle. The price is that such a sender stays on throttled UDP for that long.
  With that change, the longest delays of six runs were 35 to 113 ms. The three above 100 ms were at the moment when the 60 MB were offered, and were not analysed.
- A backlog uses slow paths too, and urgent packets took whichever path was free: p99 was 127 ms with round trips of 20 and 150 ms, and is 37 ms now that they stay on the paths that deliver them first.

Behind 1,000 withdrawn messages of 4 MiB, the first design handed a fresh message over 13 ms later than otherwise, but the completions took 0.8 s. The probable
cause is that the commit of those outcomes deletes 4 GiB of segments before it returns. That has not been measured again.
