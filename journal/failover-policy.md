# When a connection leaves its member

## Problem

The sender compared the momentary waits of its own connections, and counted only the wait after a message had arrived.

- With slow transactions at every member, one that had just committed looked fast, so connections moved in a loop.
- A member with a degraded link kept its load: `slow-member-link` had a worst-second p99 of 12.7 s.
- Any silence of 80 ms counted as a death, also on a host with busy CPUs.

## Decision

Each receiver reports its waits and pauses over all of its connections, and `FailoverPolicy` decides from those reports.
[architecture.md](../docs/architecture.md#reconnects-and-standbys) has the rules. A gateway's own traffic is too sparse for this: the smallest sends one
message a second to each member. A source counts by a minimum over time and a target by a maximum, so noise favours staying.

All figures are single runs in ms, and simulated unless marked.

| 600 gateways, 8 members | Before | After |
| --- | --- | --- |
| `slow-member-link`: worst second; worst from 2 s after the onset | 12,745; over 10,000 | 901; 95 |
| The same with seed 7, and a link that stays slow for 27 s | Not run | 947; 157 |
| One application takes 300 ms | Not run | 364; 85 |
| `group-failover`: worst second | 254 | 260 |
| `rolling-restart`: worst second | Not run | 92 |
| `crashes`: p99 | 2,696, at release 0.2.0 | 2,250 |

The first, third and fifth rows predate the corrections 4 to 7 below. The script of the loop, with 20 gateways and statements of 5 to 7 s on PostgreSQL, now passes.

## What failed first

1. **The wait for credit counted only while the grant said "congested".** That gave 898 ms with 600 gateways, and 7.5 s with 12. With few senders the uplink models back off before
   the link controller does, so the member's link looks like a slow uplink. The median of the whole wait needs no cause, because one gateway's uplink is an outlier. It gave 2.1 s with 12.
2. **The age of the session's unsent bytes** was my first measure of that wait. A sender does not report that its backlog has ended, so healthy members showed 230 ms.
   The age of the oldest message without an outcome is exact.
3. **Only connections with a pending message left.** With the slow application, the third second still had 278 ms, from the first messages of small gateways. Halving the factor
   changed nothing. Telling idle senders gave 85 ms.
4. **Large messages moved during short bursts,** and started again: the longest latency of `group-failover` rose from 1,387 to 2,180. With a fourfold weight on the first message it is 1,381.
   That weight on the whole backlog kept small messages at a degraded link for 3.3 s.
5. **A frozen member reported its freeze as a peak wait,** which would keep its connections away for 24 s. Seconds 32 and 33 of `group-failover` had 243 and 293, and now have 102 and 116.
6. **Connections that had left by silence returned together** to the slow link, which gave 372 ms with seed 7. A return that finds the primary slow now waits 8 to 16 s.
7. **Every handshake counted as a sample of the pauses.** One that spanned an outage then slowed later failovers, so only a receiver's first one counts.

## Suspicion

The suspicion time is four times the pause that has recurred in three seconds of the last minute. The maximum would let one freeze slow every failover for a minute.
A first pause without such a history looks exactly like a death, and still moves connections.

Real sockets, on a shared machine with a load average of 50 to 130, so every run was invalid and no two had the same disturbance:

| Gateways; CPUs, beside 6 busy loops | Moves for silence |
| --- | --- |
| 120; 4, which did not carry the load | 1,355 before, and 328 with the first version, in 40 s. A later version had 638 in 60 s, and 552 moves for slowness. |
| 60; 6 | 5 before, in 60 s. Afterwards 118 in the first 3 s, and 1 in a later stall of 3 s. |
| The same, once first handshakes counted as pauses and no longer rotated | None at the start, and 73 in one stall of 1.6 s, in 120 s |

The sender's own late timers have counted as pauses since that last run. Their effect was not measured.

`group-failover` on 32 cores, with 4 emulator shards and one I/O thread, alternately. All six runs were invalid, because the host took CPU time.

| Commit | Stolen CPU seconds | Worst second | Reconnects; the faults need 2,400 |
| --- | --- | --- | --- |
| `74ee966` | 496; 324; 270 | 32,592; 35,806; 33,569 | 2,630; 2,463; 2,482 |
| `e9dea40`, which has other changes too | 83; 128; 28 | 2,255; 5,010; 2,445 | 2,846; 2,664; 2,732 |

In the best run the kill cost 380 ms, and the freeze 441 to 662. The worst seconds followed the frozen member's return, which the simulator and a run with 60 gateways
do not show; see [below](#the-return-after-a-freeze). No connection left for silence outside the two faults in the three new runs.

## The lease of a sender with one address

A status whose answer is overdue renews the lease only up to the time at which the answer was due. The sender counts its 2.1 s from then, so a receiver that was down
for that long costs no further wait. An echo of a recent receiver packet would flag the first message of every idle session, and was not built.

`crashes` misses its target of 1,500 ms. Its receiver returns after 0.5 s, and the former one may hand a message over unflagged for 2 s. A shorter lease would flag messages after
a pause of 1 s. A receiver that holds its queue back between a short lease and 2 s would avoid both, but would stall a slow application on long paths. Neither was built.

A sender that is reverted to a snapshot from an outage does not know when its discarded run renewed the lease. It waits the whole time only if it detects the revert in that session.

`RestartedReceiverWithANewStoreCostsOnlyTheLease` now measures the wait from the first unanswered packet instead of the reset.

## A second fault beside a degraded member

A failover took the first receiver that answered. A member that had lost its connections for being slow answers, and reports no wait once it is idle. A failover now prefers
a receiver that serves another connection of the sender. An idle member also reports the time of its store checks as its wait, so no connection returns to test a slow database link.

On real sockets, with 40 gateways and four members, one member had a round trip of 200 ms to PostgreSQL for 20 s, and another was killed. One run each, on a shared machine:

| | Before | After |
| --- | --- | --- |
| Worst-second p99 after the kill | 9,021 ms | 464 ms |
| Attaches at the slow member after its connections had left | 15 | 0 |

## The return after a freeze

With 600 gateways, a member that resumed after 6 s spent 0.7 CPU seconds on about 520 handshakes, and its I/O thread stayed behind its socket for 1.4 s, with a fifth of a core.
The link controller saw a socket wait beside control packets only, and cut the rate from 12.5 to under 1 MB/s. The member had no messages, so it reported no wait, and most connections
returned during that time. Their own socket wait then counted as a repeated delay, which kept the rate at half for another 0.6 s.

A connection now does not return while the primary's `output_delay` exceeds the standby's by 10 ms. The refusal raises the backoff, so the returns spread over about 10 s.
The link controller is unchanged. Real sockets, 398 gateways and three members, on a shared machine with a load average of 70, alternately:

| Seed | p99 of the second after the resume, before | After |
| --- | --- | --- |
| 1 | 1,547 ms | 259 ms |
| 2 | 702 ms | 207 ms |

After a restart of a member, connections returned as early as before. `group-failover` at its full size was not run with this rule. Only a unit test covers it.

## What remains

- Only a returning connection shows whether an idle member's link or application is fast again. With 120 gateways, one hub's failed return is nearly 1% of the load, so a lasting fault gave up to three later seconds of 200 to 520 ms.
- With 12 gateways, the last ones need over 2 s to leave a degraded link, since the median needs four slow connections.
- After a delay at all members, their peaks hold for up to 30 s, and a member that then turns slow keeps its load until its wait exceeds them.
