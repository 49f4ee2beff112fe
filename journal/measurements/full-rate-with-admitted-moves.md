# The full rate on several machines, with admitted moves

## The questions

1. Without moves for slowness, release 0.3.0 still has a tail of 10 to 17 s at 320,000 messages/s, and a dip in second 10. What causes them?
2. Does the redesigned group confirm 320,000 messages/s, alternating with release 0.3.0, and does it recover from a silent member and a paused database?

One host cannot answer them: the gateways alone need about 65 cores, and on one host the members run short of CPU before the database does, which is another collapse.
The smallest cluster with room for the load is that of [the earlier runs](full-rate-with-lanes.md), plus one machine that checks the records.

## The answer

**The group confirms the whole rate, with under 1% flagged. It misses the latency targets:** the p50 is 41 to 72 ms and the p99 378 to 1,492 ms, against a limit of 25.
Every run of the final series is invalid, by a generator lateness of 10 to 22 ms, because the hosts took up to 6 of a machine's 8 cores. The series shows throughput, correctness and an order of magnitude.

## Method

The machines, the network and the tmpfs for outboxes are those of [the earlier runs](full-rate-with-lanes.md#method): 37 virtual machines of 8 cores, whose traffic passes through user-space tunnels.
`full-rate.toml` ran with 8 lanes for 18 s, with 10 s to drain. The first 5 s do not count. The old build is `8a219a2` with the lab's count of reconnects, and the new one is `8ccc640c`.
Only two members counted the ledger's rows at the end; the others were killed after the gateways had exited.

## The series, in its order

| Build | Delivered by the end | Of those, flagged | Takeovers for slowness; drains | p50; p99 in ms | Last outcome, ms after the load |
| --- | --- | --- | --- | --- | --- |
| Old | All | 28% | 1,199; 8,844 | 1,104; 9,995 | 4,556 |
| New | All | 0.37% | 0; 1,331 | 41; 378 | 138 |
| Old | 84% | 38% | 4,128; 11,357 | 6,943; never | Never |
| New | All | 0.08% | 0; 1,768 | 54; 820 | 294 |
| Old | All | 19% | 696; 5,721 | 672; 7,805 | 1,809 |
| New | All | 0.53% | 0; 2,036 | 72; 1,492 | 1,480 |

The only violations were the messages without an outcome in the third run. The old build collapsed outright only in that run, whose database lost 1.4 cores to its host. In the other two it fell behind by seconds.

**Faults,** one run of 36 s with the new build: all delivered, no violation, 4.9% flagged. One member was stopped in second 8 with its sockets open, and replaced by a new process in second 12. That imitates a power loss, and is not one.
The database's processes were stopped for 1.5 s in second 24. The median was back at 63 ms in second 10, and at 63 ms in second 27. The p99 reached 2.9 s while lanes returned, in seconds 17 and 18, and 2.6 s after the pause.
It was 0.7 to 1.2 s before the faults. Neither fault caused a move for the store or a takeover for slowness.

## Where the time goes

The limit is 25 ms for a message, and 18.03 s for the job, [as counted before](where-the-time-goes.md#method). Times are in ms, and cores are of 8, in seconds 6 to 16.

| | Old, first run | New, best run | New, worst run |
| --- | --- | --- | --- |
| The job took | 22.6 s | 18.1 s | 19.5 s |
| `send` to hand-over: p50; p99 | 1,082; 9,980 | 26; 347 | 57; 1,435 |
| Hand-over to decision | 1.4; 3.6 | 0.5; 3.6 | 1.0; 5.9 |
| Decision to `delivered` | 19; 77 | 17; 58 | 18; 115 |
| Members finished after the load: half; 90%; last | 4,367; 4,556; 4,556 | 106; 128; 128 | 1,271; 1,458; 1,458 |
| Gateways finished after the load: half; 90%; last | 1,946; 3,591; 4,548 | 11; 40; 138 | 71; 270; 1,480 |
| PostgreSQL: cores running; waiting for a core | 3.5; 1.9 | 2.2; 0.3 | 2.4; 0.6 |
| Backends idle in a transaction; idle | 28%; 58% | 6%; 87% | 8%; 83% |
| Mean member: I/O threads; `apply`; tunnel; tunnel waiting for a core | 0.7; 0.3; 1.1; 0.5 | 1.0; 0.4; 1.5; 1.3 | 1.0; 0.3; 1.3; 1.5 |
| Mean gateway machine: computing; sending; waiting for a core | 2.5; 0.5; 2.2 | 2.8; 0.8; 4.0 | 2.6; 0.7; 4.9 |
| Most cores stolen from a member; from a gateway machine | 2.8; 5.1 | 2.5; 5.2 | 4.5; 5.9 |
| Largest share of the slowest 1% | The heaviest gateway, 37% | The heaviest gateway, 20% | One light gateway, 30% |

Outboxes were on a tmpfs, so no gateway waited for a disk. The database's backends waited for the log's write in 2 to 3% of the samples.

## What each part gains

These are single runs on other hosts, so small differences mean nothing. The first three use throw-away switches on `a834db72`.

| Build | Drains | Flagged | p50; p99 | Valid |
| --- | --- | --- | --- | --- |
| No moves for slowness | 2,599 reconnects | 4.6% | 533; 7,412 | No, by 5.2 ms |
| That, no widening, and a floor under the link estimate | 0 | 0 | 45; 810 | No, by 5.2 ms |
| The same with a later failover, and one member's tunnel at its limit | 0 | 0 | 60; 11,238 | No, by 7.3 ms |
| `7b6565cb`: admitted moves, width from the capacity, recalls without a repeated batch | 1,438; 1,502 | 3.8%; 3.3% | 61; 1,122 and 40; 476 | Yes |
| The same, offered 480,000 messages/s, all delivered | 2,115 | 7.5% | 140; 2,110 | Yes |

A fourth run with switches was cut off by the time limit. A fault run of `7b6565cb` was invalid, because the database's disk filled while the rows were counted.
The later parts were measured alone only in the simulator, and their own pages have those figures. [Ownership transfers](../bugs/drain-flags-backlog.md) are the part that removes the flags.

- **The dip in second 10 was the width's window,** not the fold of the receipt log. It went with the widening.
- **A wrong guess:** the switch that was meant to size the width from the highest link estimate never widened at all, because that value starts at its maximum.
- **No widening is no fix.** In the third run, equal shares at one full member left the heaviest gateway 400 to 2,000 of its 10,500 messages/s for 13 s, while seven members had room.

## What stands in the way

1. **The hosts.** The gateways' threads waited for a core longer than they ran. No series on undisturbed machines exists.
2. **The start.** Second 0 confirms only 160,000 to 260,000 messages, and the heaviest gateways need until about second 8 to clear that backlog. The cause is not traced. One simulated gateway reaches its rate within second 0.
3. **Drains without a fault,** 1,300 to 2,000 in 18 s. Members whose hosts pause them lose lanes and get them back. Each recall still fails one append of a worker, and seconds with many drains have a higher median.

## On one host

32 cores, alternating, three runs each. `*` marks a run that is invalid by lateness. The only violations were in two collapsed runs of the old build at 17,000/s and one of `slow-member-link`, whose kinds were not read.

| Run, ms | `8a219a2` | New | Build | Target |
| --- | --- | --- | --- | --- |
| `peak-ledger`, p99 | 80, 71, 67 | 69, 72, 68 | `7395b1b3` | No worse |
| `peak`, p99 | 64, 61, 61 | 61, 62, 62 | `7395b1b3` | No worse |
| `peak-restart`, worst second | 2,975, 2,306, 2,698 | 1,913, 1,884, 2,009 | `7395b1b3` | 2,000 |
| The same | 4,032, 3,649, 2,809 | 1,819, 1,953, 2,678 | `8eede7b4` | 2,000 |
| `full-rate --direct`, lanes, 8 × 14,000/s, p99 | 10,446*, 6,589*, 361* | 85*, 89*, 77* | `7395b1b3` | 100 |
| The same at 8 × 17,000/s | Never*, never*, 13,188* | 3,920*, 1,638*, 911* | `c8558497` | 1,000 |
| The same | 504*, 10,669*, 319* | 2,810*, 553*, 4,551* | `8eede7b4` | 1,000 |
| `group-failover` with lanes, 34 s, worst second | 9,841*, 28,162*, 8,789 | 10,500*, 1,068*, 1,955 | `c8558497` | 300 |
| The same with only the kill, 19 s | 916, 1,900, 1,096 | 524, 867, 338 | `8eede7b4` | 300 |
| `slow-member-link`, worst second | 966, 877, 913* | 1,215*, 966, 922 | `c8558497` | No worse |
| Members on one CPU, lowest messages/s after a step from 12,000 to 48,000 | 250, 2,506, 238 | 29,964, 28,329, 30,520 | `61b0045c` | 9,000 |

The host took up to 100 s of CPU time from a run of `c8558497`'s series. The series of `61b0045c` was disturbed more: five of its six runs each of `peak-ledger` and `slow-member-link` were invalid, with tails of up to 28 s, and are left out.
The worst second of `group-failover` with lanes is mostly what remains of the start, when all gateways widen. In the shorter scenario the kill itself costs 299 to 367 ms, against 274 to 289.
