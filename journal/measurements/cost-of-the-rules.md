# What the delivery rules cost

These runs compare `639a5f2` (before) with `e870427` (after), which adds the rules for reverted senders, rollbacks and store identity.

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
