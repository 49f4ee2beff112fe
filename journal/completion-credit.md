# Completion credit

Figures are simulated, except under [real sockets](#real-sockets). Latencies are p50 / p99 in ms of `peak` with four I/O threads, seconds 3 to 7, seed 1, one run each.

## Problem

Most messages exceed the standing credit of 3 kB, and wait for a grant. In a burst, that credit goes to the heads of messages that wait anyway.

## Design

A burst of messages of one size uses only the credit for that size. So the window has a bit for each of 15 size classes, and a backlog of an offered class leaves at once.
For each class, `CompletionPlanner` ranks the senders by the waiting time that they would save, and adds them while `SizedBurstModel` keeps the queue within 80% of the buffer.
On `peak`, every sender gets about 10 kB, and the busiest few dozen 50 kB.

It applies among at least 32 names whose standing credit is at most 16 kB, to the senders with a message per second. For those:

- A backlog that must wait forfeits the standing credit, and the early rate loses its part for the recent rate. That makes the room.
- A withdrawal also ends the unspent grants.
- At most four uses are unrepaid at a time, and the class counts all unrepaid bytes.

For all senders, a backlog that has waited for conditional credit may spend 9 kB more.

## What each part gains

| Change, each on top of the one before | Latency |
| --- | --- |
| Before | 24.5 / 59.0 |
| Classes alone | 22.7 / 58.5 |
| Forfeiting | 21.9 / 58.2 |
| The early rates take all the room of the forfeited credit | 21.9 / 57.6 |
| No part for the recent rate | 22.3 / 58.4 |
| 9 kB after the wait (alone on top of the classes: 22.8 / 59.1 to 22.5 / 58.4) | 22.3 / 57.4 |
| Ranking by the mean latency instead of the tail | 21.9 / 57.9 |
| A limit for each time bin instead of the peak, 80% of the buffer, an ordinary load of 0.8, and ending grants; eight uses | 21.1 / 57.6 |
| Four uses, and the early rates take half of that room (chosen) | 21.9 / 58.1 |

Seed 2 goes from 25.3 / 60.8 to 22.5 / 60.0. The p99.9 stays near 116.

## Drops

The sweep is 14 bursts of 10 to 192 KiB from all senders, on top of `peak`. Packets dropped, of 4.2 million:

| | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Before (seeds 1 and 2 in either order) | 579 | 1,506 | 0 |
| The early rates take all the room (likewise) | 2,349 | 1,354 | |
| Chosen | 0 | 1,304 | 0 |

The remaining drops are in bursts of 10 and 13 KiB, as most were before. `incast` drops 59, 0 and 0 packets on seeds 1 to 3.

## What failed

- **Replacing the early rates** by classes: p99 62.9. With 60% of them, 59.7.
- **A cost that rises at the latency target,** to favour the tail: 0.5 ms of p99 for 0.4 ms of p50.
- **Draining the burst detector at the spare rate,** to see small bursts sooner: no fewer drops, and at 1.5 times that correction false alarms raised p99 to 63.
- **More repair** (a residual of 0.002): 0.4 ms of p99 for 1.7% more bytes.
- **An assumed load of 0.95:** p50 23.7, and the same drops.
- **Classes among few senders** let them bypass their weights: 2.5 to 1 instead of 3 to 1.
- **Counting only senders that have a class as forfeiting** never gave most of them a first class: p50 23.9.

## Why it was removed for a while

`OverloadTest.SchedulingDelayIsNoOverload` failed with it. The guess was that the link controller took the queue of the completion credit for congestion. That was wrong: the link had no queue.
The test's thread [counted its catching up as a wait in the sockets](scheduling-delay.md#catching-up), and was just below the threshold without completion credit too.

## Real sockets

In [three alternating runs](measurements/traced-targets.md) of `peak`, p50 fell from 26.6 to 24.2 ms, and a gateway's CPU time from 250 to 217 µs, because fewer messages need a timer or a second transmission call.
The p99 did not improve: it was 62.4 to 64.2 ms, against 62.4 to 62.9. The aggregator's CPU time did not rise.

## What it costs elsewhere

Each cell has one run for each seed, from seed 1 on. The bursts are on top of `peak`.

| Case | Figure | Without | With |
| --- | --- | --- | --- |
| Eight bursts of 12 to 256 KiB from all senders | Drops, of 4.4 million packets | 0, 0 | 0, 0 |
| Bursts of 12 to 128 KiB, four from the small branches and four from the city branches | Drops, of 4.2 million | 127, 5,999, 55, 0, 0 | 2,415, 4,133, 0, 2,393, 0 |
| Eight bursts of 64 and 128 KiB from the small branches | Drops, of 3.5 million | 10,193, 12,438, 8,777 | 4,654, 1,714, 7,605 |
| `incast`; `peak-bursts`; `large-burst` | Drops | 0; 1,445; 4,844 | 0; 0; 4,556 |
| `large-burst` | p99 | 3,149 | 3,253 |
| `peak-cuts` | Worst-second p99 | 95 | 95 |
| `peak-restart` | Worst-second p99 | 1,554, 1,504, 1,511 | **1,843**, 1,505, 1,495 |
| The same at a quarter of the size | Worst-second p99 | 1,467, 1,599, 1,497, 1,535 | 1,506, 1,628, 1,474, 1,519 |
| `crashes`; `regional-outage`; `grant-stall` | p99 | 2,190; 7,750; 130 | 2,188; 7,740; 130 |
| 1,000 fresh seeds of `pullwire-lab networks` | Failures | 123 | 125 |

A burst from only the distant senders overflows the buffer with or without it, because [it is noticed late](../docs/architecture.md#link-credit). The slow run of `peak-restart` dropped 78 packets, which the others did not; it was not traced.
2,000 fresh fault seeds passed, but their worlds have too few senders for completion credit. `CompletionCreditTest` covers loss, cuts and pauses with 200.

## Smaller fleets

These runs have a sixth of `peak`: 99 senders, and a buffer of 682 KiB. Each cell has the drops of seeds 1 to 3, before and after the commit that added completion credit.

| Case | Without | With |
| --- | --- | --- |
| No burst | 1,395, 263, 477 | 1,460, 286, 276 |
| Eleven bursts of 5 to 96 KiB | 1,469, 1,166, 895 | 1,930, 632, 603 |
| The same with a buffer of 170 KiB | 3,323, 3,599, 3,065 | 3,102, 3,457, 3,394 |
| Nine bursts with another size for each of the three kinds of gateway | 1,907, 611, 1,187 | 1,925, 763, 1,178 |
| Nine bursts of 2 to 16 messages from each sender | 2,527, 263, 1,425 | 1,843, 360, 781 |

On real sockets, with 60 senders, seven bursts and time dilated fivefold, one run each dropped 798 packets without it and 598 with it.

## Not done

A sender can raise its rank by sending many messages.
Early credit that just meets a deadline gained 2.6 ms of p99 in an earlier prototype, and was not built.
