# The redesign on idle machines and on a cluster

The pieces of this round were built on one saturated machine, mostly against the simulator. These
runs were the first on quiet CPUs and on separate machines. They found three faults that no
simulated scenario had shown.

## One machine, alternating with `ded876b`

32-core AMD EPYC VMs that ran nothing else. `pullwire-lab run scenarios/NAME.toml`, seed 1, state on
tmpfs, `peak` shortened to 8 or 10 s. An asterisk marks an invalid run. Times are in ms.

| Commit | What it had | `peak` p99, new | `ded876b` in the same series | Aggregator; gateway CPU, new against old |
| --- | --- | --- | --- | --- |
| `0816ae6` | Ownership, sessions, stores | 67.5*, 62.4, 60.0 | 72.3*, 59.6, 59.7 | 1.13; 1.09 |
| `f431091` | The link controller | **84.9**, 60.8, **85.5** | 63.1, 59.7, 59.6 | |
| `22d7fe8` | First fix; the host stole CPU in five of six runs | 697*, 87.6*, 60.1 | 71.2*, 110*, 208* | |
| `9ed396c` | Second fix | 60.0, 64.9, 61.4* | 60.4, 61.2, 61.8 | 1.06; 1.11 |

**A mode that never ended.** At `f431091` two of three runs had a p50 of 40 instead of 25 from the
first second to the last, with *less* gateway CPU. Less CPU meant fewer control packets. One backlog
in a socket had set "socket limited", which spaced the replies, and which ended only after a second
without a waiting grant. At the peak that never comes. The simulator's threads had never stalled at
the start, so it had never entered the mode. My guess was a low rate estimate; it was the reply
interval. The lesson: every state of a controller needs a test that leaves it under full load.

**Still worse than `ded876b` at `9ed396c`:** CPU per message, by 6% and 11%; and the first second
of `peak`, with a p99 of 90, 463 and 81 against 78 to 79. A profile on the loaded machine was too
noisy to attribute the CPU.

`incast` at `9ed396c`, all three runs invalid by 0.5 to 1.3 ms of generator lateness: cold burst 933
to 955 (old 935 to 1,040), warm 833 to 869 (971 to 1,085), 64 KiB 124 to 263 (150 to 207), drops 0.27
to 0.96% (0.30 to 1.81%). In the quieter series at `f431091` the old code needed 777 and dropped
0.04%, so these runs show no gain, and the limit of 0.1% is missed.

| Scenario | Commit | Result |
| --- | --- | --- |
| `crashes`, 3 valid runs | `0816ae6` | No violation. The last gateway had a confirmation 711, 762 and 1,021 ms after the first restart. |
| `peak-ledger`, 10 s, 3 valid runs | `0816ae6` | All 40,000 messages/s applied once. p99 85.9, 91.6 and 209.6; the limit is about 85. |
| `peak-ledger`, 1 valid run | `f431091` | p99 149.6, with the mode above not yet fixed. Not repeated since. |
| `group-failover`, 1 valid run | `f431091` | No violation. Kill 514, freeze 512, and about 1,000 for 5 to 9 s after each return. |
| `group-failover`, 1 invalid run | `9ed396c` | No violation. Kill 338, freeze 339, returns 577 and 710; 110 to 165 otherwise. |

## 34 machines

8 aggregators and 24 gateway machines with 2 cores each, PostgreSQL and its synchronous replica with
8. MTU 1,500, a 30 ms round trip with 0.1% loss. The traffic passes user-space tunnels, and the
machines' speeds differ by up to a factor of 2. The programs are those of `docs/contributors/lab-programs.md`.

**A group under faults.** 600 gateways with directory outboxes send 5,600 messages/s of the peak's
sizes (100 MB/s) for 170 s. I did not search for the highest load that the machines hold.

| Fault | Worst-second p99 at `6269b9e` | At `f32550a` |
| --- | --- | --- |
| None | about 120, with single seconds up to 280 | the same |
| Power loss of a member, 6 s | 364 | 437 |
| A member paused, 6 s | 341, then about 900 for good | 410 |
| A member cut off, 5 s | 2,462 | 354 |
| A member's replies cut, 5 s | 949 | 384 |
| A member cut off from the database, 5 s | 1,482 | 1,193 |
| Power loss, then a pause, of 25 gateways, 2 s each | 3,772 | 3,427 |
| Rolling restart of all eight | 2,732 | 510 |
| Power loss of the database, and promotion of its replica | 10,920 | 2,930 |
| Messages offered, delivered, and distinct rows in the ledger | 951,050 each | 951,050 each |

The plateau at 900 ms was the same stuck mode: a resumed member finds its socket full. The records
showed it as 460 ms between `taken` and `confirmed`, at one aggregator only. We had first looked for
it in the drain and in PostgreSQL's locks, because it began with each return.

The first run's check reported 28 messages as applied twice, while the table had each row once. Two
aggregators had each counted the same table, and the merge added their counts. It now takes the
maximum for a SQL store, and a test shows that a real second row is still found. Neither run has
another violation; the first was invalid by generator lateness, the second valid.

**Narrow links,** at `f32550a`, with no link options, one run each. 600 gateways send 2 KiB messages
at 60% of the link, and one burst of 1.3 s of it.

| Link | Transport | p50 | p99 | Burst | p99 under 150 ms from second |
| --- | --- | --- | --- | --- | --- |
| 30 Mbit/s | pullwire | 65 | 3,085 | 2,797 | 12 |
| | `tcp-bbr` | 34 | 2,790 | 8,361 | 10 |
| | `tcp-cubic` | 32 | 2,715 | 4,509 | 10 |
| 100 Mbit/s | pullwire | 85 | 2,930 | 2,399 | 17 |
| | `tcp-bbr` | 39 | 2,576 | 4,683 | 18 |
| | `tcp-cubic` | 32 | 2,125 | 3,961 | 9 |

Nothing collapses, and the burst ends first, but p50 and p99 are worse than TCP's. The median
message waits for a grant, because 600 first windows of 2 KiB do not fit the buffer that the receiver
assumes. Eight receivers on one saturated 100 Mbit/s link got 10.4 MB/s, 88% of `tcp-cubic`'s 11.8.
