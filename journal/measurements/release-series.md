# The series after release 0.3.0

These builds belong to [work that was kept only in part](../refused-work.md).

All runs had 32 cores, real sockets and state on a tmpfs. Times are in ms. The runs of `peak` and `peak-ledger` lasted 14 s unless noted. The host's steal time varied between
none and several hundred CPU seconds a run, and caused most of the invalid runs.

## Against release 0.2.0

`639a5f2` and `ec39c67` alternated on a quiet host. No run had a violation.

| Run | p50 | p99 | Worst second |
| --- | --- | --- | --- |
| `peak`, 0.2.0 | 32.1, 25.9, 28.0 | 128, 61.2, 74.6 | 538, 63, 123 |
| `peak` | 24.0, 23.9, 23.8 | 62.5, 62.6, 60.8 | 70, 70, 64 |
| `peak-ledger`, 0.2.0 | 103, 102, 95.2 | 255, 175, 167 | 594, 205, 276 |
| `peak-ledger` | 27.2, 27.2, 26.8 | 66.0, 65.6, 65.7 | 72, 72, 72 |
| `group-failover`, 0.2.0; all invalid, by a late load generator | 65.9, 63.8, 60.6 | 1,231, 1,705, 732 | 3,334, 5,950, 3,284 |
| `group-failover` | 43.0, 43.2, 43.0 | 168, 168, 160 | 598, 381, 696 |

## Against the baseline

`48f1c17` and `ec39c67` alternated on `peak`, with the TCP peers between them. The first round was invalid for all four.

| Build | p50 | p99 | Violations |
| --- | --- | --- | --- |
| Baseline | 36.4 (invalid), 28.3, 27.3 | 1,928 (invalid), 97.6, 84.8 | 3, 0, 0 |
| `ec39c67` | 25.6 (invalid), 24.2, 24.1 | 68.6 (invalid), 63.0, 62.0 | None |
| `tcp-striped` | 21.3 (invalid), 20.0, 19.7 | 66.0 (invalid), 64.6, 63.8 | None |
| `tcp-bbr` | 21.9 (invalid), 20.8, 20.8 | 192 (invalid), 185, 172 | None |

An earlier series of 20 s against `1bf7829` had one valid run each: a p99 of 89.2 for the baseline and 67.7 for that commit. The invalid ones had 18,023 and 13,799, against 251 and 112.

## Other scenarios

These are of `3d0d3c5`. None had a violation.

| Run | Three runs |
| --- | --- |
| `peak` with the ingress rule, 11 s, p99 | 52.1, 49.0, 62.3. The third equals a run without the rule and had drops, so the receiver had probably suspended the rule. |
| `peak-restart`, worst second | 3,010, 2,455, 1,879. Not traced. |
| `group-failover`, worst second | 529, 342, 730 |
| `database-faults`, worst second; all invalid | 10,001, 5,263, 6,160. [The causes](../recovery-load.md) were traced. |

## Checks of `ec39c67`

| Check | Result |
| --- | --- |
| Revert seeds | 10,000 from 1000900000000 pass. |
| Ordinary seeds | 3 of 100,000 from 970000000 fail. In 970044996 a message has no outcome 60 s after healing, and in 970074934 a lane does not move; neither was traced. In seed 970007485, a closing sender hears a true `not_delivered` for a released and cancelled message, and the oracle applies its rule for a close. |
| External regression scripts | 234 hold, and the other 20 are [listed](../regression-scripts.md). |
| Real processes | 12 rounds of the main deployment under faults hold, and so does an upgrade from 0.2.0 with 30,000 rows. |
