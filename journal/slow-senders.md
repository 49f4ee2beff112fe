# Slow, paused and killed senders and the memory budget

Figures are simulated, in ms, unless stated. "Before" is `be3fbb3`; the change is `b6ac292`.

## Problem

In `slow-lines.toml` the fast gateways stalled once for 1.5 to 1.8 s. That looked like slow detection. Other
topologies showed stalls of up to 80 s, from three causes:

1. A message reserved its memory first, and its sender's speed was measured 0.5 s and 8 round trips later.
   By then the budget was full, and each further wave of slow or dead senders took that long again.
2. All requests were in one queue. A request for 4 KiB waited behind every large one.
3. Only transfers above 2 s counted as slow. 150 senders that needed 1.7 s each were never limited.

## Design

A message's cost is memory times time, and the sender already reports its rate. It learns that rate from its
first window, even if those packets are trimmed. So a message gets a class before it gets memory: small,
fast (250 ms), medium (2 s) or slow. Each class has a queue, and the oldest request whose pool has room goes
first. A pool is full when it holds twice what all pools leave free. One class alone gets two thirds, and the next still finds
room. Small messages have no pool, and a sixteenth of the budget is left to them.

A check every 100 ms moves a message to a slower pool if its sender's reported or measured rate has fallen.
A silent sender has the rate 0, so paused and killed senders need no rule of their own. If that pool is full
and a request waits for the memory, the message is revoked. `SlowPool` and its polling are gone.

Rejected on paper:

- **Unproven senders count as slow.** A fast sender's first large message would wait behind 17 s transfers.
- **One pool with a lower threshold.** A transfer of 0.4 s would wait behind them.
- **Reserving memory as bytes arrive.** Slow senders still fill it, later, and it needs deadlock avoidance.

## Result

Ten fast gateways send 4 KiB every 50 ms, and four send 1 MiB every 250 ms. A third group bursts at 4 s. The
budget is 64 MiB and the link 2 Gbit/s unless stated. `paused-burst.toml` is one row, and the others vary its third group.
A cell is the longest latency, as a range over seeds 1 to 3. Without the burst it is 43 to 94.

| The burst | 4 KiB before | After | 1 MiB before | After |
| --- | --- | --- | --- | --- |
| `slow-lines.toml` (its own fast gateways) | 1,472-1,766 | 21-53 | | |
| 40 x 4 MiB at 1 Mbit/s, idle until then | 4,185-31,899 | 57-76 | 73,261-79,626 | 329-361 |
| 150 x 1 MiB at 2 Mbit/s, 128 MiB | 1,295-1,556 | 58-67 | 1,251-1,642 | 136-263 |
| 150 x 2 MiB at 10 Mbit/s | 7,070-8,149 | 56-76 | 6,797-8,041 | 224-293 |
| 80 x 2 MiB at 10 Mbit/s, then 40 at 1 Mbit/s | 6,012-7,777 | 58-90 | 8,327-26,253 | 190-386 |
| 40 x 2 MiB on lines that just fell from 100 to 1 Mbit/s | 1,228-1,562 | 58-93 | 1,025-15,007 | 273-296 |
| 100 x 4 MiB, paused after 100 ms | 5,308-5,463 | 56-76 | 5,294-6,684 | 573-841 |
| 300 x 2 MiB, killed after 300 ms, 256 MiB | 1,828-1,932 | 58-92 | 2,607-2,683 | 1,373-1,483 |
| 100 x 64 x 32 KiB, paused after 300 ms, 8 MiB | 1,892-1,896 | 846-847 | 1,691-1,772 | 843-934 |
| 60 x 2 MiB of fast senders, on 300 Mbit/s | 2,686-3,116 | 72-105 | 4,151-4,459 | 3,842-4,054 |

4 MiB at 1 Mbit/s finishes. The 40 of the second row take 147 s, against 149, 149 and 114 before. The wire bytes of
`slow-lines` fell from 1.13-1.17 to 1.11. On real sockets (`df486fd`, three valid runs) its fast gateways' p99 is 20 to 23, and
their maximum 26, 125 and 191. The three cases of `SlowSenderTest` fail on the old code.

What remains:

- Silence takes three polls and a round trip to detect. Until then, dead senders hold up large messages, and
  all messages if they filled the budget with small ones. A shorter timeout would revoke transfers during a path failover.
- Messages of one class share a queue, so a large one waits for a live burst of large ones (last row).

## Cost

| Scenario, seeds | Figure | Before | After |
| --- | --- | --- | --- |
| `peak`, 1-3 | p99 | 58.6, 60.4, 60.1 | 58.7, 60.4, 60.1 |
| `peak-cuts`, 1-3 | p99 | 68.0, 71.6, 73.2 | 68.1, 71.8, 72.9 |
| `crashes`, 1-3 | p99 | 1,341, 1,322, 1,470 | 1,343, 1,331, 1,467 |
| `slow-consumer`, 1-6 | Longest gap: mean (range) | 619 (458-790) | 631 (506-762) |
| `peak-bursts`, 1-6 | p99 | 1,626 (1,527-1,693) | 1,617 (1,507-1,671) |
| | 1 MiB burst | 1,516 (1,022-2,040) | 1,310 (1,165-1,752) |
| | Small branches' p99 | 697-732 | **760-798** |
| `incast`, 1-6 | Cold burst | 852 (821-874) | 826 (813-865) |
| | Second burst | 778 (768-803) | **789** (780-817) |
| | p50; wire bytes | 327; 1.075 | **360; 1.080** |
| | Peak memory, MiB | 252-256 | 178-180 |
| `large-messages`, budget 16 MiB, 1-2 | p99 | 705, 517 | **1,976, 766** |
| The same, 24 MiB | p99 | 468, 336 | 486, 335 |
| `faults --count 5000` | Failures | 4 (`641099d`) | the same 4; 0 at `6940caf` |

The bold figures are no seed noise. Large messages have a third less memory, so an incast trims more senders, and a budget of
four largest messages, which already limited the throughput, limits it more. The four failures were errors of the oracle.

On real sockets, alternating `be3fbb3` and `05ca12e` on an idle machine:

| Figure | Before | After |
| --- | --- | --- |
| `peak` p99, seeds 1-3 | 60.3, 62.3, 61.9 | 60.5, 62.1, 61.5 |
| `slow-consumer` longest gap, seeds 1-3 | 737, 1,200, 714 | 896, 555, 713 |
| `incast` second burst, valid runs of 13 | 775, 785, 787, 837, 856, 888, 898, 902 | 780, 781, 788, 790, 823, 866, 876 |
| Its drops, % | 0.01, 0.02, 0.06, 0.07, 0.08, 0.31, 0.68, 0.72 | 0, 0, 0, 0, 0.04, 0.15, 1.51 |

The 1.51% came in the first three runs and looked like a regression, hence the ten more. Both versions have such runs.

## What I tried on the way

| Variant | Result |
| --- | --- |
| The window closes at three quarters of the budget, as before | `incast` wire bytes 1.089: senders started while the fast pool was full, and were trimmed. It now closes when that pool has no room for a largest message: 1.080. |
| The fast pool holds 3 or 8 times the free memory | Wire bytes 1.080 and 1.076, but the cold burst took 889 to 922. |
| 2 times for requests, 7 times on arrival | Wire bytes 1.076, p50 305, second burst 781, cold burst 892. A second limit, for no gain in the sum. |
| A message must fit its pool entirely | `large-messages` with 16 MiB: p99 13,179. A pool now admits until it is full, and may exceed that by one message. |
| Small requests pass only once the fast pool has been full for 20 ms | The small branches' p99 in `peak-bursts` 710 to 746, but the overall p99 16 ms higher. Dropped. |

**Two wrong guesses.** The first version raised the gap of `slow-consumer` on all six seeds, by 85 on average. I blamed
small requests that pass large ones; forbidding that changed nothing. Then I blamed requests that lose their position
when their class changes. They now keep it, and the gap stayed. Switching single rules off found the cause: in the
catch-up, fast senders were *measured* as slow because the link was full. A sender that uses its credit and asks for more is no longer marked.

# A near sender behind distant ones: reproduced, not fixed

With equal, backlogged senders a near one gets 70 to 90% of a distant one's rate. The wait of seconds needs many senders *below*
their fair share, as in `near-and-distant.toml`. There a near sender got 0.01 MB/s while distant ones got up to
3.5, and waited 4.6 s for a message of 497 KiB. The fair shares count only backlogged senders, and their sum falls no
lower than 95% of the link. The others' traffic comes on top, and the calendar takes the excess from the nearest.

Seeds 1 and 2. The last column is the goodput of 42 equal senders on 200 Mbit/s, at round trips up to 300 ms.

| Lower bound on the sum of the shares | Worst near sender, MB/s | Longest gap | Goodput, MB/s | Equal senders |
| --- | --- | --- | --- | --- |
| 95% (kept) | 0.01, 0.46 | 4,635, 3,309 | 114.7, 114.6 | 22.1 |
| 60% | 1.22, 1.65 | 1,380, 2,184 | 106.1, 110.8 | 18.7 |
| 25% | 1.15, 1.65 | 1,337, 2,110 | 103.8, 113.0 | 15.9 |
| 25%, below 95% only after 64 refusals | 1.25, 1.40 | 2,032, 2,115 | 113.4, 112.0 | 20.3 |
| The same, after 256 | 0.41, 0.51 | 2,251, 2,309 | 114.2, 115.8 | 22.2 |
| 95% less the rate of the senders without a backlog | 1.18, 1.65 | 1,550, 2,082 | 111.5, 112.7 | 22.2 |

The last row addresses the cause. It is commit `df486fd`, with a test. Over eight seeds the worst near sender got at least 1.1 MB/s, and the remaining
gaps were messages of 3 to 4 MiB at the fair share. None of the six scenarios above got worse, and no fault seed of 5,000 failed.
The gap of `peak-bursts` fell from 1,054-1,392 to 993-1,073, and the bursts of `contended-ingress` from 768-1,036 to 659-739.

It was reverted for two costs. The first burst of `shared-trimming` took 1,185, 933 and 1,075 instead of 1,052, 846 and 904.
The median of `near-and-distant` rose from 84-100 to 205-488, presumably because a lower share also paces the light
senders. Waiting for 128 refusals first left the burst at 1,070, 933 and 1,073. The row with 256 refusals cost nothing in
`peak-bursts` or at 48,000 messages/s, but is one more special case for a third of the gain; I did not run it on `shared-trimming`.
Restore `df486fd` if fairness under lasting overload matters more than those figures.
