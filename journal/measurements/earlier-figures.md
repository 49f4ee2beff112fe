# Figures of earlier builds

These were the published figures before release 0.3.0. [The release series](release-series.md) replaced those that it measured again.

Latency is from a message's due time to the gateway's `delivered`, in ms. Each cell is the median of
seeds 1 to 3, followed by the range. Unless a table says otherwise, the runs use real sockets, default
settings and [the lab's](../../docs/contributors/lab.md) emulated links in real time, with every packet encrypted and every
message checked.

Unless a section says otherwise, the figures are for commit `af47df6` on an otherwise idle 32-vCPU AMD EPYC (Zen 3) virtual machine. No run
had a violation. That machine's kernel has no MPTCP; [lab-peers.md](../../docs/contributors/lab-peers.md#figures) has `mptcp`,
whose p99 is about seven times pullwire's.

[other-networks.md](../../docs/figures/other-networks.md) has other topologies and the shares beside a TCP flow.
[sizing.md](../../docs/figures/sizing.md) has the CPU cost and the throughput limits, [scale.md](../../docs/figures/scale.md) larger fleets,
and [lab-peers.md](../../docs/contributors/lab-peers.md) the TCP transports. [second-series.md](second-series.md)
lists every run of `af47df6`.

## The builds with the receipt log

These runs are of commit `c198a584`, on an otherwise idle virtual machine with 32 AMD EPYC cores. They alternated with those of release 0.2.0 (`639a5f2`), whose lab also ran the TCP peers.
All state was on a tmpfs, so no figure includes a disk's sync time. No run had a violation, and [the journal](receipt-log-series.md) lists them all.
The later sections are for earlier commits.

Each cell has three valid runs of one seed, at 40,000 messages/s into one aggregator. `peak-ledger` adds directory outboxes and exactly-once commits in PostgreSQL,
and `peak-payments` also compresses with LZ4. CPU times are per message, and softirq time is that of the whole machine.

| Scenario | p50 | p99 | p99.9 | Worst-second p99 | Aggregator CPU with softirq, µs | Gateway CPU, µs |
| --- | --- | --- | --- | --- | --- | --- |
| `peak` | 26.4 (26.2 to 26.9) | 62.1 (61.9 to 64.9) | 117 (117 to 119) | 68 (65 to 77) | 67.4 (64.6 to 71.1) | 236 (219 to 239) |
| `peak`, release 0.2.0 | 46.9 (34.8 to 76.8) | 275 (128 to 9,076) | 897 (376 to 11,227) | 914 (399 to 11,242) | 77.7 (73.6 to 80.2) | 194 (189 to 195) |
| `peak`, `tcp-striped` | 19.4 (19.4 to 19.5) | 63.8 (63.1 to 63.9) | 139 (137 to 140) | 71 (69 to 75) | 80.9 (77.5 to 83.9) | 188 (180 to 199) |
| `peak`, `tcp-bbr` | 20.1 (20.1 to 20.2) | 190 (180 to 201) | 717 (691 to 730) | 299 (240 to 324) | 77.4 (74.4 to 80.1) | 147 (137 to 161) |
| `peak-cuts` | 27.6 (27.6 to 27.8) | 72.0 (71.7 to 72.1) | 162 (162 to 165) | 100 (99 to 102) | 65.5 (64.1 to 69.5) | 229 (225 to 243) |
| `peak-ledger` | 29.5 (29.2 to 29.8) | 67.0 (66.8 to 70.7) | 124 (124 to 128) | 75 (73 to 80) | 73.1 (70.8 to 73.4) | 394 (389 to 395) |
| `peak-ledger`, release 0.2.0 | 118 (101 to 129) | 1,057 (201 to 1,091) | 1,184 (435 to 1,203) | 1,174 (442 to 1,184) | 89.0 (86.6 to 89.7) | 372 (370 to 378) |

- Both TCP peers have a lower p50, and take less CPU time at the gateway. `tcp-striped` has about the same p99.
- A gateway takes more CPU time than in release 0.2.0, whose saturated aggregator sent fewer replies.

The next table is of a later build, which has [completion credit](../../docs/architecture.md#link-credit). Each cell has three valid runs of 11 s, and [the journal](traced-targets.md) lists them.
`full-rate` has eight members and eight lanes, and runs with `--direct`, so its paths have no delay.

| Scenario | Messages/s | p50 | p99 | p99.9 | Gateway CPU, µs |
| --- | --- | --- | --- | --- | --- |
| `peak` | 40,000 | 24.2 (24.1 to 24.2) | 63.2 (62.4 to 64.2) | 119 (118 to 119) | 217 (212 to 218) |
| `peak-ledger` | 44,000 | 29.9 (29.5 to 30.3) | 77.0 (75.5 to 79.2) | 136 (133 to 139) | 365 (362 to 368) |
| `peak-payments` | 40,000 | 26.1 (26.1 to 26.4) | 58.0 (57.5 to 58.5) | 92 (91 to 92) | 396 (394 to 401) |
| `full-rate` | 8 × 10,000 | 8.8 (8.6 to 10.3) | 58.9 (40.9 to 66.5) | 98 (63 to 156) | 274 (271 to 274) |

The next table lists each valid run under faults. The groups have eight members on PostgreSQL, each with a 400 Mbit/s link and one I/O thread, so that they fit the machine.

| Scenario | Fault | Messages/s | p50 | p99 | Worst-second p99 |
| --- | --- | --- | --- | --- | --- |
| `rolling-restart` | Each member closes for 1 s in turn. | 8 × 1,500 | 41.7 | 95.6 | 135 |
| `group-failover` | One member is killed and one is paused, for 6 s each. | 8 × 2,000 | 44.1, 44.4 | 160, 171 | 516, 607 |
| The same with 8 lanes, at `541d74d` | | 8 × 2,000 | 46.8, 46.4, 43.0 | 793, 793, 225 | 2,074, 1,799, 526 |
| `slow-member-link` | One member's link falls to a tenth of its rate for 10 s. | 8 × 1,500 | 41.1 | 129 | 989 |
| `crashes` | The only aggregator and some gateways are killed and paused. | 15,000 | 45.4 | 2,202 | 2,961 |
| `peak-restart` | The only aggregator is down for 1 s. | 40,000 | 594 | 2,691 | 3,213 |

The emulator fell behind in a third run of `group-failover` and in the only run of `database-faults`. Both are invalid, so their worst seconds of 5.0 and 9.4 s prove nothing.

```sh
run="benchmarks/run_once.py build/release/bin/pullwire-lab run"
$run scenarios/peak.toml  # also with --transport tcp-bbr and --transport tcp-striped
$run scenarios/peak-ledger.toml --set load.messages_per_s=44000
$run scenarios/group-failover.toml --emulator-shards 4 --io-threads 1  # likewise for the other groups
```

## Steady peak

`peak.toml` sends 40,000 messages/s of 2 KiB to 4 MiB, about 720 MB/s, from 600 gateways with two or
three lossy paths each into one 8 Gbit/s link.

| Transport | Valid runs | p50 | p99 | p99.9 | Maximum | Ingress drops, % | Wire bytes per payload byte |
| --- | --- | --- | --- | --- | --- | --- | --- |
| pullwire | 3 of 3 | 25.8 (25 to 26.7) | 62.3 (61.7 to 69.5) | 120 (117 to 169) | 240 (240 to 341) | 0 (0 to 0.0089) | 1.07 (1.07 to 1.08) |
| `tcp-striped` | 3 of 3 | 19.7 (19.6 to 20.4) | 64.9 (63.3 to 64.9) | 141 (139 to 141) | 370 (315 to 428) | 0.0098 (0.0026 to 0.0191) | 1.05 |
| `tcp-bbr` | 3 of 3 | 20.1 (20 to 21.1) | 190 (188 to 197) | 649 (584 to 780) | 1,770 (1,767 to 1,867) | 0.0014 (0 to 0.0075) | 1.04 |
| [Ideal scheduler](../../docs/contributors/lab-output.md#the-floor) | | 17.4 (17.3 to 18.1) | 39.4 (39.1 to 39.6) | 87.5 (87.2 to 90.4) | | | |

![p99 on peak, by transport](performance-peak.svg)

The p99 by message size, and of the worst gateway:

| Transport | 2 to 8 KiB | 8 to 64 KiB | 64 to 512 KiB | 512 KiB to 4 MiB | Worst gateway |
| --- | --- | --- | --- | --- | --- |
| pullwire | 53.3 (53.2 to 62.9) | 57.1 (56.4 to 69) | 82.6 (80.6 to 90) | 215 (212 to 220) | 192 (188 to 210) |
| `tcp-striped` | 55 (54 to 55.5) | 64.6 (63.3 to 66.1) | 95.2 (92.7 to 96.5) | 252 (243 to 266) | 266 (259 to 292) |
| `tcp-bbr` | 175 (175 to 184) | 201 (194 to 201) | 302 (296 to 324) | 722 (720 to 873) | 1,644 (1,596 to 1,727) |

```sh
make build
benchmarks/series.py scenarios/peak.toml --output output/peak \
  --variant pullwire --variant tcp-bbr --variant tcp-striped
```

`--figure` selects other columns by their path in [summary.json](../../docs/contributors/lab-output.md#summaryjson), such as
`by_size_band.3.latency_ms.p99` or `gateway_cpu_us_per_message`.

## Variants of the peak

These runs last 12 s, which favours TCP. The `announce` row needs an
application that knows each message's size 50 ms ahead, so it is not comparable with the others.

| Variant | Valid runs | p50 | p99 | p99.9 | Ingress drops, % |
| --- | --- | --- | --- | --- | --- |
| pullwire, unordered | 3 of 3 | 24.5 (24.3 to 25.1) | 55.1 (54.9 to 55.5) | 86.9 (86.9 to 87.9) | 0 |
| `tcp-striped`, unordered | 3 of 3 | 19.6 (19.5 to 20.2) | 53.3 (52.9 to 57.1) | 98.1 (94.6 to 105) | 0 (0 to 0.0042) |
| pullwire, 48,000 messages/s | 3 of 3 | 27.5 (27.3 to 29.4) | 118 (98.5 to 708) | 236 (206 to 1,340) | 0 (0 to 0.0225) |
| pullwire, `announce` 50 ms ahead | 3 of 3 | 20.4 (20.3 to 21.1) | 46.4 (46.2 to 47.1) | 99.6 (91.6 to 101) | 0.0015 (0 to 0.0037) |

```sh
benchmarks/series.py scenarios/peak.toml --output output/variants --set duration_s=12 \
  --variant 'unordered: --set load.ordered=false' \
  --variant 'striped unordered: --transport tcp-striped --set load.ordered=false' \
  --variant 'overload: --set load.messages_per_s=48000' \
  --variant 'announce: --set load.notice_ms=50'
```

## Path cuts

`peak-cuts.toml` cuts the best path of a third of the gateways from second 8 to 13.

| Transport | Valid runs | Worst-second p99 | p99 in second 5 | p99 in second 17 | p99.9 | Reconnects |
| --- | --- | --- | --- | --- | --- | --- |
| pullwire | 3 of 3 | 103 (97.7 to 105) | 60 (59 to 61) | 64 (61 to 67) | 162 (154 to 163) | 0 |
| `tcp-striped` | 3 of 3 | 131 (117 to 137) | 65 (57 to 65) | 80 (70 to 81) | 225 (218 to 227) | 0 |

The ideal scheduler's worst-second p99 is 59.9 (56.7 to 61.3).

```sh
benchmarks/series.py scenarios/peak-cuts.toml --output output/cuts \
  --variant pullwire --variant tcp-striped
```

## Bursts

In a burst all 600 gateways send one message at the same instant. The figure is the time to the last
confirmation, in ms; the ingress link alone needs 655 ms for 1 MiB each and 41 ms for 64 KiB each.
`incast.toml` has no other load, and its first burst includes the handshakes. `peak-bursts.toml` adds
the bursts to the peak. In real time the senders' CPUs spread a burst out, so a dilated run is the
run that tests simultaneous arrival.

| `incast` | Valid runs | First 1 MiB | Second 1 MiB | 64 KiB | Ingress drops, % |
| --- | --- | --- | --- | --- | --- |
| pullwire | 3 of 3 | 950 (937 to 953) | 799 (786 to 865) | 112 (91.1 to 206) | 0.0822 (0 to 0.195) |
| pullwire, 512 KiB buffer instead of 4 MiB | 3 of 3 | 971 (959 to 974) | 852 (827 to 903) | 93.6 (91.7 to 118) | 0.0206 (0 to 0.055) |
| pullwire, dilated 5 times | 3 of 3 | 906 (890 to 913) | 783 (771 to 811) | 90.7 (86.5 to 108) | 0.0902 (0.0245 to 0.29) |

In real time, about one valid `incast` run in five drops more than 0.5%, up to 1.5%. Seven valid runs at
commit `05ca12e` finished the second burst in 780 to 876 ms.

| `peak-bursts` | Valid runs | 64 KiB | 1 MiB | Ingress drops, % |
| --- | --- | --- | --- | --- |
| pullwire | 3 of 3 | 188 (188 to 242) | 1,787 (1,327 to 2,206) | 0.0573 (0 to 0.273) |
| pullwire, dilated 5 times, 9 s | 3 of 3 | 210 (152 to 245) | 1,143 (1,104 to 1,208) | 0 |

```sh
bursts="--figure bursts.0.duration_ms --figure bursts.1.duration_ms --figure bursts.2.duration_ms
  --figure ingress_drop_percent"
benchmarks/series.py scenarios/incast.toml --output output/incast $bursts --variant pullwire \
  --variant 'shallow: --set aggregators.link_buffer_kib=512' --variant 'dilated: --time-dilation 5'
benchmarks/series.py scenarios/peak-bursts.toml --output output/bursts $bursts --variant pullwire \
  --variant 'dilated: --time-dilation 5 --set duration_s=9'
```

## A slow application

In `slow-consumer.toml` the application takes only 28,000 of the 40,000 messages/s for 10 s.

These runs are of commit `91d5720`, while other tenants loaded the host. Seed 1 is invalid, and gives the
longest wait.

| Figure | Measured | Bound |
| --- | --- | --- |
| Valid runs | 2 of 3 |  |
| Messages taken in the worst of seconds 5 to 13 | 27,444 (27,365 to 27,844) | 28,000 |
| Unconsumed data, MiB | 104 (100 to 106) | 128 |
| Largest send buffer, MiB | 8 | 8 |
| Aggregator RSS, the lab's ledger included, MiB | 227 (225 to 238) |  |
| Longest wait of a backlogged gateway for a confirmation, ms | 752 (719 to 1,442) |  |

```sh
benchmarks/series.py scenarios/slow-consumer.toml --output output/slow --figure by_second.5.taken \
  --figure max_unconsumed_bytes --figure max_send_buffer_bytes --figure max_aggregator_rss_bytes \
  --figure longest_confirmation_gap.duration_ms
```

## Where a peer wins

These figures are for `af47df6`. [A later build](#the-builds-with-the-receipt-log) has newer ones for the p50 and the CPU time of `peak`.

| Figure (median) | pullwire | Peer |
| --- | --- | --- |
| `peak` p50, ms | 25.8 | `tcp-striped` 19.7, `tcp-bbr` 20.1 |
| Unordered p50; p99, ms | 24.5; 55.1 | `tcp-striped` 19.6; 53.3 |
| Unordered p99 of 2 to 8 KiB, ms | 45.9 | `tcp-striped` 42.5 |
| `peak-cuts` p50, ms | 27.3 | `tcp-striped` 21.4 |
| Wire bytes per payload byte | 1.075 | `tcp-bbr` 1.043, `tcp-striped` 1.048 |
| Gateway CPU per message, µs | 178 | `tcp-bbr` 141 |

A TCP sender transmits at once, while a pullwire message beyond its sender's credit waits for more. A
receiver that is short of CPU also carries less than with TCP; see [scale.md](../../docs/figures/scale.md#a-receiver-that-is-short-of-cpu).

## Standing credit (simulated)

`ReceiverOptions::standing_credit` is what all idle senders together may send without asking. More of
it saves more messages the round trip for a grant, and lets a burst overflow the ingress buffer. The
default is derived from `link_buffer`. Raise it only if the gateways never send at the same instant.

These figures are **simulated**, with seed 1 and 9 s of `peak`, at commit `be4298e`.

| `standing_credit` | `peak` p50 | `peak` p99 | `peak-bursts` drops, % |
| --- | --- | --- | --- |
| 0 | 26.6 | 59.0 | 0 |
| 4 MiB | 25.4 | 58.4 | 0 |
| default | 24.2 | 58.5 | 0.002 |
| 16 MiB | 21.4 | 57.0 | 0.126 |
| 32 MiB | 20.3 | 55.8 | 0.422 |
| 64 MiB | 19.8 | 54.0 | 0.877 |
| 256 MiB | 19.4 | 45.9 | 3.07 |

![Simulated p99 on peak and drops on peak-bursts, by standing credit](performance-standing-credit.svg)

```sh
benchmarks/series.py scenarios/peak.toml scenarios/peak-bursts.toml --output output/credit \
  --simulate --seeds 1 --variant pullwire --variant "16 MiB: --standing-credit $((16 << 20))"
```

## Against the first version

The tag `baseline`, commit `48f1c17`, is the first commit that ran `peak.toml`. Its runs alternated with those above.

| Version | Valid runs | p50 | p99 | p99.9 | Maximum | Aggregator CPU, µs | Gateway CPU, µs |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 3 of 3 | 26.8 (25.9 to 27) | 85.6 (84.9 to 142) | 154 (147 to 434) | 579 (554 to 817) | 58.7 (57.7 to 58.9) | 186 (184 to 190) |
| `af47df6` | 3 of 3 | 25.8 (25 to 26.7) | 62.3 (61.7 to 69.5) | 120 (117 to 169) | 240 (240 to 341) | 48.2 (48.1 to 52.1) | 178 (176 to 187) |

```sh
git worktree add ../baseline 48f1c17
(cd ../baseline && cmake --preset release && cmake --build --preset release --target pullwire-lab)
benchmarks/series.py scenarios/peak.toml --output output/baseline --variant pullwire \
  --variant 'baseline: ../baseline/build/release/bin/pullwire-lab'
```
