# What closing the losses and wrong answers cost

Real sockets and default settings on 32 AMD EPYC cores, with all state on a tmpfs. The two builds alternated, and no run had a violation. Times are in ms, and CPU times in µs per message.

```sh
run="benchmarks/run_once.py build/release/bin/pullwire-lab run"
$run scenarios/peak-ledger.toml --set duration_s=14
$run scenarios/group-failover.toml --emulator-shards 4 --io-threads 1
```

## `peak-ledger`

All runs were valid. The first pair of rows is from before the fixes of unproven outcomes and of repeated calls of `apply`.

| Build | p50 | p99 | p99.9 | Aggregator CPU | Gateway CPU | Steal, s |
| --- | --- | --- | --- | --- | --- | --- |
| `8a219a2` | 28.1, 27.7, 28.7 | 77.5, 70.0, 75.2 | 146, 131, 139 | 66, 66, 69 | 397, 394, 401 | 0.7, 0.5, 3.4 |
| `d3f8b434` | 27.6, 28.9, 27.7 | 67.6, 71.3, 67.5 | 127, 132, 128 | 67, 71, 70 | 399, 400, 398 | 1.4, 4.5, 1.2 |
| `8a219a2` | 28.7, 30.1, 27.2 | 71.1, 80.0, 69.6 | 132, 146, 127 | 69, 71, 57 | 398, 396, 380 | 11.5, 11.4, 0.1 |
| `84cc272b` | 27.9, 27.1, 27.6 | 75.0, 67.0, 68.9 | 139, 128, 128 | 66, 64, 66 | 390, 385, 389 | 0.4, 0.3, 0.1 |

The latencies do not differ beyond their ranges. In the only pair without steal, the aggregator took 66 µs instead of 57; one pair does not establish that.

## `group-failover`

| Build | p50 | p99 | Worst second | Second 14 | Steal, s |
| --- | --- | --- | --- | --- | --- |
| `8a219a2` | 43.9, 71.7, 42.8 | 179, 11,609, 164 | 839, 16,119, 556 | 205, 1,712, 220 | 29, 139 (invalid), 0.4 |
| `84cc272b` | 45.0, 44.3, 43.1 | 199, 199, 194 | 533, 657, 568 | 458, 477, 568 | 26, 5, 0.2 |

**The fixes cost about 25 ms of this p99, and the p99 of second 14 has more than doubled in each run.** That is when the killed member returns.
Two changes were suspected: a group now pauses while one of its connections is fenced or reset, and ordered messages wait for the library's own verdicts.

A later series on 32 quiet cores had only the kill and 19 s of load. All nine runs were valid.

| Build | Second 8, the kill | Second 14, the return |
| --- | --- | --- |
| `8a219a2` | 298, 287, 284 | 303, 231, 285 |
| `a834db72` | 294, 299, 293 | 348, 256, 346 |
| The same without any pause of a group | 312, 301, 288 | 309, 362, 252 |

**The doubling did not repeat, and the pause is not its cause.** No run paused a whole group. About 200 returning connections waited for their own verification, for 30 ms in the median and 65 ms at most.
In every build, the slow messages are those of the returning member, which takes connections while it answers 600 handshakes. The ranges overlap, so three runs neither show nor exclude a cost of some 50 ms.

## Other costs

These were measured on a loaded machine, and their pages have the runs.

| Path | Cost | Page |
| --- | --- | --- |
| A consumer on pgx or JDBC | 12 to 25% of its rate | [Write checks](../write-checks.md) |
| A batch with `execute` | 0.4 ms of the server's CPU time | [Write checks](../write-checks.md) |
| A pooled write of a verdict | 5 to 10 µs | [Former owners](../bugs/former-owner-blocks-new-owner.md) |
