# The tail of the ledger scenarios

With [the receipt log](../receipt-log.md), three runs of `peak-ledger` had a p99 of 69, 79 and 120 ms, against about 63 ms for `peak`. The suspects were the folds,
checkpoints, autovacuum, commit pacing and the CPUs of PostgreSQL. The measurements point to none of them, but to the CPUs that the 600 gateways share. Nothing was changed.

**Method.** Each row is one run of 12 s on a virtual machine with 32 cores, with all state on a tmpfs. Three machines were used, and the third had much steal time. Rows marked *
are of `fcb2370b`, the others of `58759ab4`. No run had a violation. In the middle of a run, a script read `/proc/stat` and the threads' `schedstat`, and queried
`pg_stat_activity` every 20 ms. That cost about 0.07 cores, and may have added to the tails. *Runnable* is the mean number of gateway threads that waited for a CPU.
The phases are those of `benchmarks/phase_table.py`, from the fourth second on. Times are in ms.

## `peak-ledger`

| Run | Steal, s | p50/p99 | Worst second | Gateway CPUs busy | Runnable | p99 to hand-over | To decision | To `delivered` |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 40,000 messages/s * | 0.3 | 30.1/71 | 81 | 90% of 18 | 39 | 56 | 1 | 21 |
| The same * | 6.7 | 33.2/126 | 169 | 93% of 18 | 67 | 110 | 2 | 24 |
| The same, with `perf record` | 3.0 | 32.0/111 | 163 | | | | | |
| The same, invalid by the emulator's lateness | 23.9 | 45.5/174 | 220 | 94% of 18 | 125 | 154 | 4 | 32 |
| 44,000 * | 0.3 | 32.0/76 | 84 | 95% of 17 | 88 | 59 | 2 | 22 |
| The same * | 2.0 | 43.6/502 | 611 | 93% of 17 | 115 | 489 | 3 | 25 |
| 30,000, invalid by the emulator's lateness | 37.0 | 31.1/69 | 75 | 82% of 19 | 37 | 52 | 2 | 23 |
| 44,000 from 150 gateways | 17.2 | 31.8/99 | 115 | 86% of 17 | 29 | 84 | 2 | 22 |
| 40,000 with `durable=false` | 4.9 | 34.2/71 | 76 | | | | | |
| `peak` | 5.5 | 26.6/62 | 65 | | | 48 | 1 | 20 |

- **The delay is before the hand-over.** The time from there to the decision includes the commit, and its p99 was at most 4 ms. PostgreSQL used at most 0.4 cores, and
  its processes hardly waited for a CPU. The aggregator's six CPUs were 49 to 68% busy, and its busiest shard 64%.
- **The gateways need about 16 cores,** or 400 µs for each message against 245 in `peak`. The lab leaves them 18, and 17 at 44,000 messages/s, where the emulator takes one more.
  The same configuration had a p99 of 71 ms on a quiet host and 111 to 174 ms with steal time. Runs with a lower rate or without outboxes stayed at about 70 ms despite steal time.
- **The run with 502 ms** had one backlog that began within 0.5 s and drained in 2.5 s. Its trigger is unknown. The decisions were not delayed meanwhile.
- **The outbox's thread has no hot spot.** It takes 300 of the 400 µs, including the sockets, and 63% of that is in the kernel. The largest entries of its profile are
  `_raw_spin_unlock_irqrestore` with 12%, `do_syscall_64` with 6% and AES-GCM with 5%. A trace of its system calls showed no polling, only [the known two commits](../gateway-cpu.md) for each message.

The targets of 30 and 70 ms were met by none of these runs. Gateways on machines of their own do not share CPUs, but that was not measured here.

## `full-rate` with `--direct`

| Messages/s for each of 8 members | Steal, s | p50/p99 | Worst second | CPUs busy: gateways; aggregators | Runnable | p99 to decision | Reconnects |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 10,000, invalid by a generator lateness of 36 ms | 2.7 | 26/308 | 366 | 98%; 94% | 539 | 1 | 215 |
| 10,000, invalid by a generator lateness of 122 ms | 14.2 | 408/5,843 | 6,899 | 96%; 91% | 504 | 15 | 9,823 |
| 5,000 | 1.2 | 4.4/18 | 27 | 81%; 89% | 32 | 0 | 757 |
| 10,000 from 150 gateways | 5.9 | 6.0/32 | 40 | 89%; 92% | 67 | 0 | 0 |

One host cannot offer 80,000 messages/s from 600 durable gateways, so the target of 100 ms is not shown for them. PostgreSQL used about two cores.
The figures of one more run at 10,000, of `fcb2370b`, were lost to an error in the script.

Two effects remain untraced. With 600 gateways, the first second had a p99 of at least 1 s, and there were reconnects without any fault. In the second row, on average 2.2 backends
were idle in a transaction and 0.3 waited for another transaction. The reconnects may therefore have added to that overload.

## `receipt_share.py` with eight members

A temporary build printed, for each commit, how long its oldest message had waited. Each cell has two runs of 10 s at 320,000 rows/s.

| | Without receipts | With the log |
| --- | --- | --- |
| The benchmark's p99 | 13.6, 13.4 | 37.2, 43.1 |
| p99 of the oldest message's wait, weighted by the batch size | 17.3, 17.3 | 51.5, 55.4 |
| The same without the first second | 16.5, 16.9 | 13.0, 14.5 |
| The longest wait in the first 250 ms | 26, 26 | 105, 109 |
| The longest waits at 2, 4, 6 and 8 s | 15 to 23 | 14 to 37 |

The higher p99 comes from the first 250 ms, in which the workers check out 4,800 streams. The folds are visible every 2 s, against about 8 ms between them,
but leave the p99 below that without receipts. A random offset for each worker's folds was therefore not built.
