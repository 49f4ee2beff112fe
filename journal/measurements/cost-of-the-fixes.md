# What the correctness fixes cost

Each `bug-*.md` has the costs of its own fix, with its changes of format, protocol and availability. These are those of all together.

`pullwire-lab run scenarios/NAME.toml --state-directory` on a tmpfs, on otherwise idle 32-core AMD EPYC virtual machines, with
`6d4566f` and the later build in turn. No run had a violation.

## At `3ff874e`

All 24 runs were valid. Only `crashes` flagged messages, repeats included.

| Scenario | Build | p50, ms | p99, ms | Aggregator, µs per message | Gateway, µs per message | Flagged |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | Before | 25.9, 25.3, 25.4 | 62, 61, 60 | 57.7, 52.6, 52.1 | 223, 199, 195 | 0 |
| | After | 34.8, 27.5, 29.8 | 88, 67, 133 | 67.5, 66.0, 63.4 | 202, 216, 208 | 0 |
| `peak-cuts` | Before | 26.9, 26.6, 26.7 | 71, 71, 70 | 58.3, 52.8, 51.5 | 225, 204, 199 | 0 |
| | After | 38.1, 32.0, 29.7 | 373, 94, 87 | 66.2, 62.9, 64.1 | 206, 207, 217 | 0 |
| `peak-ledger` | Before | 64, 43, 44 | 208, 83, 84 | 73.2, 71.9, 73.8 | 378, 384, 380 | 0 |
| | After | 105, 99, 103 | 261, 160, 177 | 79.2, 79.5, 78.8 | 372, 374, 374 | 0 |
| `crashes` | Before | 44, 43, 41 | 1,514, 1,515, 1,420 | 108, 102, 96 | 551, 529, 518 | 11.2, 11.0, 11.0% |
| | After | 54, 57, 54 | 2,794, 2,816, 2,811 | 136, 137, 134 | 549, 534, 534 | 9.4% each |

The 373 ms of `peak-cuts` is not traced.

## At `58294b3`

All 24 runs were valid, and none flagged a message.

| Scenario | Build | p50, ms | p99, ms | Aggregator, µs per message | Gateway, µs per message |
| --- | --- | --- | --- | --- | --- |
| `peak` | Before | 25.4, 25.4, 25.4 | 61, 64, 60 | 57.8, 55.5, 54.9 | 220, 210, 202 |
| | After | 39.3, 30.3, 29.4 | 103, 76, 87 | 65.7, 64.0, 64.5 | 194, 208, 211 |
| `peak --io-threads 6` | Before | 25.4, 24.9, 25.1 | 60, 60, 60 | 66.7, 61.3, 56.8 | 223, 203, 198 |
| | After | 25.5, 25.6, 25.6 | 61, 61, 61 | 85.0, 78.3, 81.9 | 233, 224, 223 |
| `peak-cuts` | Before | 26.6, 26.8, 26.7 | 71, 70, 70 | 56.8, 54.8, 52.3 | 223, 207, 205 |
| | After | 34.1, 30.3, 29.7 | 93, 93, 80 | 66.5, 65.5, 65.9 | 210, 209, 225 |
| `peak-ledger` | Before | 63, 47, 46 | 166, 87, 87 | 75.9, 74.8, 74.3 | 389, 392, 384 |
| | After | 122, 104, 104 | 485, 194, 169 | 80.8, 78.9, 78.6 | 372, 374, 370 |

The default four I/O threads have lost their margin on `peak`: six restore the former latency, and the simulator, which has no CPU
time, shows no change. The [salted nonces](../bugs/reverted-sender.md) double the cost of packet protection. The median of `peak-ledger`
rose with the [commit of tags](../bugs/tag-writes-overload-database.md) before each hand-over.

## At `415f68f`

| Scenario | Build | p50, ms | p99, ms | Aggregator, µs per message | Flagged |
| --- | --- | --- | --- | --- | --- |
| `peak` | Before | 27, 26, 26 | 69, 61, 62 | 61, 53, 56 | 0 |
| | After | 43, 41, 27 | 157, 128, 65 | 69, 67, 61 | 0 |
| `peak-cuts` | Before | 28, 27, 27 | 72, 71, 71 | 61, 56, 59 | 0 |
| | After | 39, 34, 27 | 161, 113, 75 | 65, 66, 60 | 0 |
| `peak-ledger` | Before | 153, 60, 62 | 493, 121, 123 | 76, 77, 76 | 0 |
| | After | 2,320, 122, 120 | 18,071, 687, 826 | 103, 83, 82 | 0 |
| `slow-consumer` | Before | 325, 330, 324 | 9,177, 9,185, 9,079 | 61, 61, 56 | 0 |
| | After | 356, 335, 331 | 12,297, 9,645, 9,599 | 73, 75, 71 | 0 |
| `crashes` | Before | 46, 42, 44 | 1,721, 1,473, 1,538 | 119, 103, 112 | 11.0 to 11.4% |
| | After | 56, 56, 56 | 2,860, 2,840, 2,780 | 149, 144, 142 | 11.1 to 11.3% |
| `incast`, invalid | Before | 481, 470, 448 | 970, 944, 900 | | 0 |
| | After | 425, 479, 428 | 912, 1,011, 896 | | 0 |
| `group-failover`, invalid | Before | 65, 52, 51 | 852, 597, 413 | 250, 258, 262 | 0.3% |
| | After | 76, 81, 110 | 882, 1,577, 2,528 | 264, 264, 278 | 0.5 to 1.0% |

The lab did not keep up in any run of the last two scenarios, with either build. The 1.25 s more in the p99 of `crashes` has not been
traced to a fix.

**`peak-ledger` has almost no margin on one such machine,** which also runs the 600 gateways, the emulator and PostgreSQL. The first run
above fell behind, for an unknown reason. In four more pairs, `745edbb` had a p99 of 7,252, 208, 159 and 189 ms, and `370570c` one of
1,048, 456, 221 and 32,503 ms (invalid). In the two rounds that fell behind there, the host took 84 and 432 s of CPU time from the machine,
against under 10 s. Every message got its outcome in the runs of the tables. `peak` had a p99 of 61 to 77 ms against 95 to 121 ms in those
pairs, and 997 ms in the round with 432 s.
