# The series after the receipt log

This series compares `c198a584` with release 0.2.0 (`639a5f2`), with the TCP peers and with the targets. `peak-ledger` met its latency targets in the median.
Most other targets were missed, and compression made the ledger slower.

**Method.** One virtual machine with 32 AMD EPYC cores ran nothing else. It ran three rounds, each with the runs of `639a5f2` and then those of `c198a584`. The TCP peers are those of `639a5f2`.
All runs used real sockets, the scenario's own seed and duration, and a tmpfs for all state, PostgreSQL's included, so no figure includes a disk's sync time. The settings were the defaults, except that
the groups of eight (`group-failover`, `database-faults`, `slow-member-link` and `rolling-restart`) had `--emulator-shards 4 --io-threads 1`. Their members get 1,500 or 2,000 messages/s each, not 40,000.

```sh
benchmarks/run_once.py build/release/bin/pullwire-lab run scenarios/peak.toml  # and the options of each row
```

## All runs

None of the 33 runs had a violation. Two are invalid, because the emulator read packets late: the p99 of that wait was up to 805 ms in `group-failover` and 61 ms in `database-faults`, against a limit of 5 ms.
**The latencies of those two prove nothing,** for or against a target. Latencies are in ms, and CPU times in µs per message.

| Run | Commit | Round | Steal, s | p50 | p99 | p99.9 | Worst-second p99 | Aggregator CPU | Softirq | Gateway CPU | Ingress drops, % | Reconnects |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | `639a5f2` | 1 | 2.9 | 46.9 | 274.7 | 897.1 | 914 | 70.0 | 7.7 | 194 | 0.015 | 0 |
| `peak` | `639a5f2` | 2 | 0.7 | 76.8 | 9,076.2 | 11,226.5 | 11,242 | 72.2 | 8.0 | 189 | 0.027 | 0 |
| `peak` | `639a5f2` | 3 | 0.1 | 34.8 | 127.6 | 375.6 | 399 | 65.8 | 7.8 | 195 | 0.006 | 0 |
| `peak`, `tcp-bbr` | `639a5f2` | 1 | 0.7 | 20.1 | 200.7 | 717.3 | 324 | 56.6 | 20.8 | 147 | 0.000 | 0 |
| `peak`, `tcp-bbr` | `639a5f2` | 2 | 0.1 | 20.1 | 180.2 | 690.6 | 240 | 54.5 | 19.9 | 137 | 0.000 | 0 |
| `peak`, `tcp-bbr` | `639a5f2` | 3 | 2.2 | 20.2 | 189.5 | 729.7 | 299 | 58.6 | 21.5 | 161 | 0.000 | 0 |
| `peak`, `tcp-striped` | `639a5f2` | 1 | 0.9 | 19.5 | 63.1 | 137.2 | 71 | 62.7 | 21.2 | 199 | 0.011 | 0 |
| `peak`, `tcp-striped` | `639a5f2` | 2 | 0.2 | 19.4 | 63.9 | 139.4 | 69 | 61.0 | 19.9 | 188 | 0.004 | 0 |
| `peak`, `tcp-striped` | `639a5f2` | 3 | 0.1 | 19.4 | 63.8 | 140.1 | 75 | 57.7 | 19.8 | 180 | 0.014 | 0 |
| `peak` | `c198a584` | 1 | 0.3 | 26.2 | 61.9 | 117.1 | 65 | 59.8 | 7.6 | 239 | 0.000 | 0 |
| `peak` | `c198a584` | 2 | 0.1 | 26.4 | 62.1 | 117.4 | 68 | 57.0 | 7.6 | 219 | 0.000 | 0 |
| `peak` | `c198a584` | 3 | 0.6 | 26.9 | 64.9 | 118.8 | 77 | 63.0 | 8.1 | 236 | 0.000 | 0 |
| `peak-ledger` | `639a5f2` | 1 | 2.0 | 128.8 | 1,057.2 | 1,184.2 | 1,184 | 81.1 | 7.9 | 378 | 0.092 | 0 |
| `peak-ledger` | `639a5f2` | 2 | 0.4 | 100.9 | 200.6 | 434.8 | 442 | 78.9 | 7.7 | 372 | 0.022 | 0 |
| `peak-ledger` | `639a5f2` | 3 | 1.7 | 118.4 | 1,091.4 | 1,202.9 | 1,174 | 81.8 | 7.9 | 370 | 0.028 | 0 |
| `peak-ledger` | `c198a584` | 1 | 0.1 | 29.8 | 70.7 | 128.1 | 80 | 65.1 | 8.3 | 394 | 0.001 | 0 |
| `peak-ledger` | `c198a584` | 2 | 0.2 | 29.5 | 67.0 | 123.7 | 75 | 61.6 | 9.2 | 395 | 0.002 | 0 |
| `peak-ledger` | `c198a584` | 3 | 0.1 | 29.2 | 66.8 | 123.7 | 73 | 64.7 | 8.4 | 389 | 0.000 | 0 |
| `peak-ledger`, 44,000 messages/s | `c198a584` | 3 | 0.1 | 33.4 | 323.8 | 826.5 | 926 | 66.4 | 9.5 | 365 | 0.003 | 0 |
| `peak-payments` | `c198a584` | 1 | 0.1 | 42.6 | 160.4 | 260.4 | 278 | 81.9 | 5.2 | 407 | 0.000 | 0 |
| `peak-payments` | `c198a584` | 2 | 0.4 | 65.0 | 283.7 | 501.9 | 535 | 83.9 | 5.2 | 402 | 0.000 | 0 |
| `peak-payments` | `c198a584` | 3 | 0.1 | 59.2 | 248.9 | 430.3 | 353 | 83.9 | 5.1 | 398 | 0.000 | 0 |
| `peak-cuts` | `c198a584` | 1 | 0.1 | 27.6 | 71.7 | 162.4 | 102 | 56.5 | 7.6 | 229 | 0.000 | 0 |
| `peak-cuts` | `c198a584` | 2 | 0.2 | 27.8 | 72.0 | 164.5 | 99 | 61.1 | 8.4 | 243 | 0.000 | 0 |
| `peak-cuts` | `c198a584` | 3 | 0.1 | 27.6 | 72.1 | 161.9 | 100 | 57.5 | 8.0 | 225 | 0.000 | 0 |
| `group-failover` | `c198a584` | 1 | 0.3 | 44.1 | 160.1 | 677.4 | 516 | 208.1 | 15.3 | 690 | 0.350 | 2,242 |
| `group-failover`, **invalid** | `c198a584` | 2 | 0.7 | 46.7 | 2,199.3 | 4,685.3 | 5,042 | 243.3 | 18.2 | 770 | 0.364 | 3,339 |
| `group-failover` | `c198a584` | 3 | 0.8 | 44.4 | 170.7 | 731.0 | 607 | 218.6 | 17.3 | 702 | 0.359 | 2,275 |
| `peak-restart` | `c198a584` | 1 | 0.1 | 593.8 | 2,691.4 | 3,229.3 | 3,213 | 65.4 | 8.0 | 218 | 0.011 | 600 |
| `database-faults`, **invalid** | `c198a584` | 1 | 7.6 | 69.7 | 7,181.9 | 9,194.4 | 9,354 | 315.5 | 21.1 | 923 | 0.397 | 11,599 |
| `crashes` | `c198a584` | 2 | 0.1 | 45.4 | 2,201.6 | 2,889.7 | 2,961 | 117.9 | 9.0 | 531 | 0.801 | 1,800 |
| `slow-member-link` | `c198a584` | 2 | 0.2 | 41.1 | 128.9 | 942.4 | 989 | 250.9 | 14.2 | 702 | 0.113 | 948 |
| `rolling-restart` | `c198a584` | 3 | 0.3 | 41.7 | 95.6 | 217.8 | 135 | 317.5 | 16.7 | 735 | 0.000 | 9,600 |

The p99 of each second, from second 0, without the final seconds that have no latency. It was not printed for the other runs.

| Run | Faults | p99, ms |
| --- | --- | --- |
| `group-failover`, round 1 | Kill from 8 to 14 s, pause from 24 to 30 s | 134 120 105 119 93 91 92 126 274 212 141 107 116 128 215 96 120 110 95 115 89 115 113 116 275 157 164 192 354 156 169 156 216 516 187 186 145 121 105 94 |
| Round 2, invalid | The same | 135 123 108 112 93 94 91 135 326 301 165 111 120 135 261 95 119 111 94 114 91 115 121 196 310 183 179 196 341 148 202 183 299 742 263 238 148 4141 5042 4289 |
| Round 3 | The same | 121 118 106 113 92 92 90 126 276 213 146 110 116 133 352 102 131 113 95 111 91 117 119 128 285 162 170 208 322 170 138 147 222 607 294 186 123 121 109 101 |
| `peak-restart` | Kill from 3 to 4 s | 90 80 1540 2323 2739 3213 3161 2653 1825 948 108 |
| `database-faults`, invalid | Pause at 6 s, kill at 16 s, promotion at 32 s | 105 92 85 88 84 1709 2502 2399 1976 1413 792 170 89 87 83 5675 9354 9273 8904 8325 7642 7246 6822 6313 5591 4935 4042 3143 2300 1472 417 1421 2333 3051 2533 1824 964 197 117 90 90 89 |
| `crashes` | At 3, 7, 10, 13, 17 and 20 s | 88 70 1450 1523 778 71 87 1468 490 1048 1202 466 83 2961 1990 1037 946 956 80 2274 2322 1691 928 86 |
| `slow-member-link` | From 6 to 16 s | 102 94 81 88 84 77 989 136 79 88 88 87 85 86 82 84 85 84 85 80 |
| `rolling-restart` | Every 3 s from 4 to 25 s | 106 92 82 101 128 85 96 107 90 91 135 96 96 125 89 96 117 93 94 104 93 87 124 87 91 123 89 81 89 80 81 83 |

## Against the targets

A figure is the median of three valid runs unless the row says otherwise. The targets ask for three, so a single run is only an indication.

| Figure | Target | Measured | Result |
| --- | --- | --- | --- |
| `peak-ledger` p50; p99; worst second | 30; 70; 100 | 29.5; 67.0; 75 | Met. One run's p99 was 70.7. |
| `peak-ledger` with 10% more load | Does not fall behind | p50 33, p99 324, worst second 926, in one run | Not shown: it had a backlog of almost 1 s. |
| `peak` p50; p99; p99.9 | 22; 57; 115 | 26.4; 62.1; 117.4 | All missed |
| `peak-cuts`, worst second | 95 | 100 | Missed |
| `peak-payments` p99 | 55 | 249 | Missed |
| Aggregator CPU with softirq, against `tcp-bbr` | 0.75 | 0.87 | Missed |
| Gateway CPU, against `tcp-bbr` | 1.3 | 1.61 | Missed |
| `group-failover`, worst second | 300 | 516 and 607, in two valid runs | Missed |
| Its p99 2 s after each fault, against 92 ms in seconds 4 to 6 | 1.5 times | 1.5 and 1.6 after the kill, 1.8 after the pause | Missed |
| `slow-member-link`, worst second; from 2 s after the onset | 1,500; 200 | 989; 88, in one run | Met |
| `rolling-restart`, worst second | 200 | 135, in one run | Met |
| `peak-restart`, worst second | 1,600 | 3,213, in one run | Missed |
| `crashes` p99 | 1,500 | 2,202, in one run | Missed |
| `database-faults` | The outage plus 1 s, and no handshake | No valid run | Not shown |

The series has nothing on the other targets: `full-rate`, the receipts' share of the database, the ingress rule, 25 Gbit/s, bursts, peers that compress, the simulated fault scenarios, and 20 minutes without a move.

## Untraced

- **`peak-payments` is slower than `peak-ledger`,** although [the simulator](../compression.md), which has no codec time, predicted a gain. The aggregator takes 19 µs more for each message.
  Decompression runs on the consumer's workers, which makes them a suspect, as are the gateways' shared CPUs. No run had these payloads without compression.
- **A gateway takes 22% more CPU time on `peak`** than in 0.2.0: 236 against 194 µs, and the ranges do not overlap.
- **The worst second of `group-failover`** is second 33, three seconds after the paused member resumes.
- **`peak-restart`** keeps getting slower for two seconds after the aggregator is back.
- **Release 0.2.0 did worse here than its predecessors in [an earlier series](cost-of-the-fixes.md),** and its p99 varied from 128 ms to 9 s on `peak`. It has almost no spare CPU at this load, so the ratio between the commits depends on the machine.
