# Tracing four missed targets

[The previous series](receipt-log-series.md) left four results without a cause. This page traces them, and lists every run.

| Result | Cause | Change |
| --- | --- | --- |
| `peak-payments` had a p99 of 160 to 284 ms. | The lab's checker, not the product | The lab takes its transactions from a pool. |
| `full-rate` with `--direct` was invalid, and connections moved without a fault. | All workers folded their logs together, on CPUs that were already full. | Each worker folds at a random phase. |
| A gateway took 22% more CPU time on `peak` than in release 0.2.0. | That release's aggregator was saturated, and so sent fewer replies. | [Completion credit](../completion-credit.md) removes wake-ups. |
| `peak-ledger` fell behind at 44,000 messages/s. | The gateways' CPUs were full. | The same, and no log line for a `stored` event |

**Method.** Virtual machines with 32 AMD EPYC cores ran nothing else. Each run lasted 11 s, on real sockets, with all state on a tmpfs and default settings. None had a violation.
In the middle of some runs a script read the threads' `schedstat` for 2 s, and `perf` sampled the CPUs. Latencies are in ms, and CPU times in µs per message.
`full-rate` had `--direct --set load.messages_per_s=10000 --set aggregators.lanes=8`. An asterisk marks an invalid run, whose latencies prove nothing.

## Single runs, for the causes

The warm-up was 3 s. The build is `9b99ef3` with the pool, unless the row says otherwise.

| Run | Steal, s | p50 | p99 | Aggregator CPU | Gateway CPU | Replies per message | Gateways' context switches, 1,000/s | Reconnects |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 10.0 | 27.5 | 64.2 | 60.9 | 251 | 1.32 | 125 | 0 |
| `peak`, three I/O threads | 0.0 | 27.1 | 69.0 | 49.1 | 209 | 1.31 | 128 | 0 |
| `peak`, `639a5f2` | 13.2 | 36.3 | 458 | 65.6 | 212 | 0.99 | 93 | 0 |
| `peak`, `639a5f2` with four I/O threads \* | 39.6 | 37.3 | 959 | 75.0 | 220 | 0.82 | 103 | 0 |
| `peak`, `tcp-bbr` | 19.0 | 20.2 | 142 | 55.6 | 149 | | 83 | 0 |
| `peak-ledger` | 2.0 | 29.7 | 70.5 | 61.1 | 383 | 1.38 | 252 | 0 |
| `peak-payments` without the pool \* | 22.4 | 342 | 4,108 | 96.3 | 402 | 1.40 | 179 | 0 |
| `peak-payments` | 0.1 | 28.3 | 60.1 | 55.4 | 385 | 1.30 | 231 | 0 |
| `full-rate` \* | 3.9 | 8.0 | 57.8 | 70.8 | 268 | | 352 | 65 |
| `full-rate` \* | 21.6 | 18.3 | 142 | 63.9 | 269 | | 341 | 28 |
| `full-rate`, one I/O thread \* | 1.4 | 5.5 | 54.1 | 64.1 | 267 | | 369 | 4 |
| `full-rate` without lanes \* | 23.4 | 188 | 3,682 | 63.7 | 290 | | | 4,170 |

**`peak-payments`.** The checker generated each document again, character by character, inside the consumer's transaction. That took nearly four times as long as the decompression.
The three workers used 1.80 cores, and the busiest 0.90. With the pool they use 0.77 and 0.39. The check still compares every byte, and the wire bytes per payload byte are 0.467 against 0.466.
The choice of LZ4 was not the cause. What remains above the simulator's 53 ms was not separated; the codec takes 7.5 ms for 4 MiB at the gateway, whose CPUs are over 80% busy.

**The gateway on `peak`.** The shards of `639a5f2` were up to 85% busy, and a shard that is behind spaces its replies. So its gateways got a quarter fewer packets, and woke a quarter less often.
At 40 gateways, where neither aggregator is saturated, the two builds took 229 and 225 µs side by side. So the sender's code had not become slower, also not with lanes and priority.
The time of one wake-up depends on the host: the first two rows have the same counts, and differ by 20%.

**`full-rate`.** With one I/O thread, the p99 of the seconds was 426, 29, 168, 15, 98, 19, 66, 20, 109, 16 and 41. The 24 workers had opened their logs together, and so folded together every 2 s.
The first second is slow because all 4,800 streams are checked out then. Its few moves are for 80 to 170 ms of silence of a member, whose threads share eight CPUs with seven other members.

## Alternating runs, for the gains

The warm-up was 4 s. *Before* is `89df467`, which has the pool. *After* adds the random phase, the omitted log line, completion credit, and [the rule for a shrinking backlog](../scheduling-delay.md#catching-up).
Steal time was at most 1.0 s. Each cell has the three rounds in order.

| Run | Build | p50 | p99 | p99.9 | Worst-second p99 | Gateway CPU | Reconnects |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | Before | 26.6, 26.6, 26.7 | 62.6, 62.9, 62.4 | 119, 118, 118 | 68, 68, 65 | 251, 241, 250 | 0 |
| | After | 24.2, 24.1, 24.2 | 62.4, 63.2, 64.2 | 118, 119, 119 | 70, 70, 69 | 212, 217, 218 | 0 |
| `peak-ledger`, 44,000/s | Before | 34.4, 33.4, 33.5 | 91.6, 88.5, 79.7 | 175, 175, 148 | 150, 142, 98 | 379, 377, 379 | 0 |
| | After | 29.5, 29.9, 30.3 | 75.5, 79.2, 77.0 | 133, 139, 136 | 86, 96, 86 | 362, 365, 368 | 0 |
| `peak-payments` | Before | 29.5\*, 29.6, 29.3 | 61.8\*, 63.2, 62.5 | 97\*, 98, 97 | 68\*, 71, 68 | 417, 419, 416 | 0 |
| | After | 26.1, 26.4, 26.1 | 58.0, 58.5, 57.5 | 92, 92, 91 | 59, 61, 58 | 396, 401, 394 | 0 |
| `full-rate` | Before \* | 752, 13.3, 426 | 5,221, 136, 4,733 | 6,704, 288, 5,934 | 6,564, 267, 5,648 | 275, 276, 279 | 6,010, 512, 4,622 |
| | After | 8.8, 10.3, 8.6 | 40.9, 66.5, 58.9 | 63, 156, 98 | 54, 137, 90 | 274, 274, 271 | 33, 38, 174 |

- `peak` has no database and no outbox, so its gain is that of completion credit, with the rule for the backlog. Its gateways' context switches fell from 124,000 to 109,000 each second.
- The messages of `full-rate` fit the standing credit, and its gateways' CPU time did not change. So its gain is attributed to the random phase, although no run had only that change.
- The log line was 2.5% of a profile of `peak-ledger`'s gateways. It was not timed by itself.
- `full-rate` meets its target of 100 ms, and `peak-ledger` does not fall behind with 10% more load. `peak` misses 22 and 57 ms, and `peak-payments` misses 55. A gateway takes about 1.47 times the CPU time of `tcp-bbr` in the previous series, against a target of 1.3.

## Open

**Moves can sustain an overload.** In the two collapsed runs of `full-rate`, gateways left members that were "much slower than the others". Each move costs an attach, a recall and a checkout on CPUs that all members share,
which probably makes the next member slow. The random phase removes this trigger, and not that effect.

**The heaviest gateway of [the run on several machines](full-rate-with-lanes.md)** was not reproduced with one gateway alone. With eight lanes and 2,600 or 10,400 messages/s, it caught up within 2 s of a database pause of 4 s.
That held in the simulator with syncs of 1, 20 and 80 ms, and at the higher rate on real sockets, with a tmpfs and with a disk.
