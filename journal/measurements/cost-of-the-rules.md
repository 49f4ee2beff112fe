# What the delivery rules cost

These runs compare `639a5f2` (before) with `e870427` (after), which adds the rules for reverted senders, rollbacks and store identity.
They show no regression in `peak` or `crashes`. The latency of `peak-ledger` could not be compared.

## Method

The two release builds ran in turn, three times each, with default settings, on real sockets, on an otherwise idle 32-core machine.
It is an AMD EPYC virtual machine whose host has other tenants. The state and the output, PostgreSQL's data included, were on a tmpfs.

```sh
pullwire-lab run scenarios/NAME.toml --output /dev/shm/output --state-directory /dev/shm/pullwire
```

Latencies are in ms, and CPU times in µs per message. Steal is `counters.steal_seconds`: the CPU time that the host withheld during the load.
The shares come from `messages.csv`. A first hand-over is flagged if `redelivered_count` equals a nonzero `handed_count`, and a message
is repeated if `handed_count` exceeds 1.

## First series: a contended host

No run had a violation or an `unknown` outcome. Ten of the 18 runs are invalid, because the emulator or the load generator was late.

| Scenario | Build | Round | Valid | Steal, s | p50 | p99 | Worst-second p99 | Aggregator CPU | Gateway CPU | Flagged first, % | Repeated, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | Before | 1 | no | 414 | 14,297 | 33,556 | 35,564 | 85.8 | 214 | 0 | 0 |
| | | 2 | yes | 60 | 51.0 | 876 | 1,403 | 69.9 | 206 | 0 | 0 |
| | | 3 | no | 147 | 83.9 | 9,234 | 10,639 | 68.8 | 207 | 0 | 0 |
| | After | 1 | no | 140 | 71.3 | 5,194 | 6,584 | 69.2 | 214 | 0 | 0 |
| | | 2 | yes | 108 | 66.8 | 5,780 | 7,317 | 70.0 | 206 | 0 | 0 |
| | | 3 | yes | 19 | 31.8 | 288 | 904 | 66.3 | 214 | 0 | 0 |
| `peak-ledger` | Before | 1 | no | 321 | 16,857 | 30,964 | 32,440 | 150 | 391 | 0 | 0 |
| | | 2 | no | 158 | 9,864 | 24,923 | 26,571 | 116 | 326 | 0 | 0 |
| | | 3 | yes | 111 | 8,979 | 23,762 | 25,348 | 118 | 325 | 0 | 0 |
| | After | 1 | no | 151 | 9,682 | 24,695 | 26,399 | 120 | 332 | 0 | 0 |
| | | 2 | yes | 80 | 6,577 | 20,370 | 21,907 | 107 | 314 | 0 | 0 |
| | | 3 | no | 123 | 7,569 | 22,581 | 24,099 | 111 | 320 | 0 | 0 |
| `crashes` | Before | 1 | no | 378 | 9,880 | 25,447 | 27,419 | 201 | 599 | 56.1 | 0.54 |
| | | 2 | no | 151 | 670 | 4,093 | 5,873 | 139 | 579 | 9.7 | 0.48 |
| | | 3 | yes | 89 | 161 | 3,353 | 5,552 | 147 | 596 | 9.4 | 0.36 |
| | After | 1 | yes | 130 | 269 | 3,426 | 5,673 | 134 | 580 | 9.5 | 0.40 |
| | | 2 | no | 167 | 648 | 6,336 | 7,123 | 143 | 575 | 13.4 | 0.52 |
| | | 3 | yes | 101 | 383 | 5,334 | 6,685 | 150 | 596 | 11.5 | 0.56 |

The latencies follow the steal time, and are far above [the earlier runs](cost-of-the-fixes.md) with both builds, so this series cannot
compare them. Apart from the first round before, the CPU times of the two builds overlap. In `crashes`, two runs after have a higher p99 and
more flags than rounds 2 and 3 before, which this series cannot tell from noise.

## Second series: a mostly quiet host

`peak` and `crashes` ran again on a fresh machine, without the 8 s run of `peak-ledger` that warmed up each build in the first series.
No run had a violation or an `unknown` outcome. The host withheld CPU time in the first three runs, which are invalid.

| Scenario | Build | Round | Valid | Steal, s | p50 | p99 | Worst-second p99 | Aggregator CPU | Gateway CPU | Flagged first, % | Repeated, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | Before | 1 | no | 70 | 208 | 13,503 | 15,423 | 71.5 | 171 | 0 | 0 |
| | | 2 | yes | 0.1 | 41.0 | 617 | 1,163 | 64.7 | 176 | 0 | 0 |
| | | 3 | yes | 0.2 | 39.4 | 131 | 696 | 65.6 | 188 | 0 | 0 |
| | After | 1 | no | 58 | 537 | 13,071 | 14,559 | 65.0 | 154 | 0 | 0 |
| | | 2 | yes | 0.1 | 42.6 | 124 | 279 | 68.0 | 188 | 0 | 0 |
| | | 3 | yes | 0.1 | 38.7 | 580 | 1,072 | 63.8 | 192 | 0 | 0 |
| `crashes` | Before | 1 | no | 128 | 453 | 5,026 | 5,687 | 143 | 598 | 11.20 | 0.63 |
| | | 2 | yes | 0.2 | 55.6 | 2,849 | 3,390 | 142 | 570 | 9.15 | 0.24 |
| | | 3 | yes | 0.2 | 56.5 | 2,789 | 3,306 | 140 | 558 | 9.17 | 0.24 |
| | After | 1 | yes | 0.2 | 56.2 | 2,801 | 3,323 | 136 | 558 | 9.13 | 0.24 |
| | | 2 | yes | 0.9 | 62.0 | 2,852 | 3,415 | 146 | 574 | 9.23 | 0.24 |
| | | 3 | yes | 0.5 | 56.3 | 2,794 | 3,325 | 142 | 574 | 9.15 | 0.24 |

## What the runs show

- In the valid runs of the second series, `crashes` has the same latency, CPU times and shares with both builds. The difference of the
  first series did not recur.
- `peak` has only two such runs of each build. Their ranges overlap, except that the gateway's CPU time is 188 and 192 µs against 176 and
  188 µs, which is too few runs to show a change.
- Even without steal time, the p99 of `peak` is 124 to 617 ms with both builds, against 67 to 133 ms in the earlier runs at `3ff874e`.
  The cause is not traced, and the spread would hide a moderate regression of the tail.
- `peak-ledger` ran only on the contended host, where both builds fell seconds behind and still delivered every message.
