# What the correctness fixes cost

Each `bug-*.md` has the costs of its own fix. These are those of all together.

`pullwire-lab run scenarios/NAME.toml --state-directory` on a tmpfs, on an idle 32-core AMD EPYC virtual machine, with
`6d4566f` and `a4e230d` in turn. All 18 runs were valid, and none had a violation.

| Scenario | Build | p50, ms | p99, ms | Aggregator, µs per message | Gateway, µs per message | Flagged |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | Before | 25.6, 25.6, 26.0 | 64, 61, 61 | 58.9, 55.4, 54.4 | 229, 211, 208 | 0 |
| | After | 26.1, 25.8, 25.6 | 62, 61, 61 | 61.2, 58.8, 57.9 | 223, 205, 206 | 0 |
| `peak-ledger` | Before | 82, 48, 48 | 199, 93, 88 | 74.2, 75.8, 76.3 | 382, 389, 392 | 0 |
| | After | 107, 87, 84 | 207, 139, 139 | 71.4, 72.4, 70.9 | 368, 379, 386 | 0 |
| `crashes` | Before | 45, 42, 42 | 1,525, 1,501, 1,477 | 117, 104, 103 | 589, 547, 539 | 11.0 to 11.2% |
| | After | 51, 50, 49 | 2,776, 2,774, 2,743 | 134, 128, 125 | 575, 543, 537 | 11.1 to 11.3% |

The median of `peak-ledger` rose with the [commit of tags](bug-tag-writes-overload-database.md) before each hand-over.
The 1.25 s more in the p99 of `crashes` has not been traced to a fix.
