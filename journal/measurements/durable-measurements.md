# What durability costs, and how fast a restart recovers

All on 32-core VMs with one ext4 virtio disk, real sockets unless stated. Nearly every durable run
is *invalid* by the lab's own rule, because its emulator or load generator ran late. Correctness
still counts in such a run; its timings are only indications.

## The peak with durable stores

`pullwire-lab run scenarios/peak-durable.toml --set duration_s=10 --set seed=N`, alternating with
`peak.toml`, on an otherwise idle VM at commit b615ed4. Every run confirmed every message with no
violation, at 39,500 messages/s or more. p99 in ms:

| Seed | `peak` (valid) | durable, on tmpfs | durable, 600 outboxes on one disk |
| --- | --- | --- | --- |
| 1 | 68.6 | 2,955 (load generator 52 ms late; the host withheld CPU) | 572 |
| 2 | 68.0 | 87.5 (load generator 6.8 ms late) | 543 |
| 3 | 66.8 | 81.9 (load generator 6.3 ms late) | 465 |

The goal of at most 20 ms more is missed by far on one disk. On tmpfs it is 15 and 20 ms, of which
5 are the scenario's application delay; a real disk per gateway would add three syncs to that.

To separate the disk, `pullwire-outbox-benchmark scenarios/peak-durable.toml DIRECTORY duration_s=7
load.messages_per_s=N` replays the same messages into 600 outboxes with no network. One run each:

| Messages/s | Commits/s | Added latency, p50 / p99 | The same on a busy VM |
| --- | --- | --- | --- |
| 5,000 | 9,776 | 1.6 / 3.9 ms | 5.2 / 24 ms |
| 10,000 | 19,134 | 3.3 / 10.5 ms | 117 / 336 ms |
| 40,000 | 12,573 | 117 / 226 ms | 176 / 453 ms |
| 40,000 on tmpfs | 75,736 | not run | 0.25 / 1.0 ms |

The peak asks for 76,000 syncs a second from 600 processes that cannot share them. This disk gives
about 19,000 (`log-format.md` has the raw figures), so it carries about 10,000 messages/s. Beyond
that, group commit keeps the rate and the latency pays. Reporting outcomes before their sync would
halve the demand, still twice the limit, and the model shows that it can give a message two
outcomes. A real gateway has its own disk and, on average, 130 commits a second.

## `crashes.toml`

Time from an aggregator's return until 99% of gateways have a confirmation, in ms, after the first
kill / the pause / the stale disk / the empty disk. No run had a violation or an unconfirmed message.

| Seed | Machine, state | Real sockets (commit 45f0b5c, all invalid) |
| --- | --- | --- |
| 1 | shared, tmpfs | 648 / 268 / 1,314 / 1,212 |
| 2 | shared, tmpfs | 2,463 / 12,410 / 10,894 / 7,894 |
| 3 | shared, tmpfs | 1,471 / 276 / 2,127 / 5,852 |
| 4 | shared, tmpfs | 2,824 / 8,336 / 10,666 / 7,755 |
| 5 | own, disk, 175 s of CPU wait | 902 / 424 / 5,927 / 3,307 |
| 6 | own, tmpfs, 66 s | 650 / 304 / 554 / 598 |
| 7 | own, disk, 374 s | 951 / 992 / 6,971 / 4,836 |
| 8 | own, tmpfs, 375 s | 1,591 / 329 / 1,100 / 2,327 |
| 9 | own, disk, 352 s | 5,713 / 2,555 / 4,126 / 1,789 |
| 10 | own, tmpfs, 47 s | 593 / 288 / 538 / 505 |

Simulated, at commit b615ed4, all ten seeds pass and the longest recovery is 471 ms.
CPU wait is the time for which the host withheld the VM's cores, summed over them. The 1 s goal
holds in simulation and in the two least disturbed real runs, and is not shown beyond that. The
scenario's 15,000 messages/s is also above the disk's limit.

The slow runs are not all the machine's fault. The first ones took up to 19 s even on tmpfs; I
blamed the disk, wrongly. They came down to under 1 s with the change that keeps the link estimate
through a stall of the receiver. What remains open: in the overloaded runs whose timelines I read,
the memory budget stayed full while ingress ran at a third of the link or less, and gateways that
reconnect late wait behind those reservations.

## Standby takeover

`scenarios/extra/standby.toml` (SQLite, 60 gateways), three seeds on the shared machine, the first
valid, no violation. After a kill: 1,460, 1,492 and 2,229 ms, of which 1,200 are the sender's
silence timeout and quiet time. After a 4 s pause: 4,254, 1,468 and 4,253 ms. In the slow two the
standby served only once the primary woke, as happens when the pause catches it holding SQLite's
write lock. PostgreSQL ends such a transaction after 500 ms; its takeover time was not measured.

## Second round

On an idle 32-core VM at commit 8eee269, after the lab's CPU plan was fixed, so most runs are valid.

**`crashes.toml`**, seeds 1 to 10 on tmpfs: 486 to 784 ms after the 30 kills, 211 to 392 ms after the pauses,
no violation; seed 1 was invalid (emulator 1.7 ms late). I changed nothing for this, and the earlier
misses were the starved lab. In one real run the first hand-over came after 130 to 150 ms and the median
gateway's after 400 to 490; in the simulator, where TLS is free, after 90 and 235 ms. The rest is the
spread of 600 handshakes and their backlog. Hand-over to confirmation is 20 to 30 ms.

**Takeover.** It was 700 ms of silence, 500 ms for a handshake with the dead primary (which doubled as the
quiet time), and the handshake with the standby. Each step by itself, with `benchmarks/takeover.py` on the
shared machine, in seconds until the last gateway had an outcome:

| Change | PostgreSQL, 60 gateways, kill / pause | 600 gateways, kill / pause |
| --- | --- | --- |
| Go straight to the standby, which waits 300 ms for the lease | 1.39-1.80 / 1.65-2.43 | not run |
| `takeover_timeout` 500 to 200 ms | 1.51-1.70 / 1.47-1.88 | 2.06-2.36 / not run |
| 16 attach threads instead of 4 | not run | 1.55-1.79 / 1.84-2.16 |
| at most 8 idle connections (dropped: the storm kept reconnecting) | not run | not run / 2.00-3.17 |
| Silence 700 to 500 ms | 1.13-1.25 / 1.35-1.47 | 1.58-1.81 / 1.66-1.94 |

The outboxes were on tmpfs in the last row and in the pauses of 1.84-2.16 s, and otherwise mostly on the
database's disk, so the rows compare only roughly. The ledger had no duplicate when I counted it.

Committing the epoch without a sync would be faster still, but a crash of the database could then give a
name back to a receiver that has not noticed its loss. `extra/standby.toml` went from 1.46-2.23 s to
1.04-1.13 s. None of its three pauses caught SQLite's write lock; one on the shared machine did, and took
4.5 s. Only killing the holder would free that lock, and a library should not kill processes.

**`peak-durable.toml`.** p99 is 12.1, 10.1 and 9.4 ms above `peak.toml` on tmpfs, 5 of them the scenario's
own, and 583 to 906 ms on one disk. No sync is spare: acknowledgements already ride on the next commit,
and at 67 messages/s per gateway a delayed outcome would rarely find a message to share with. Skipping the
outcome's sync still leaves twice the disk's limit, and breaks P2. The earlier claim that this disk
carries 10,000 messages/s holds only for the outboxes alone: the whole scenario had a p99 of 306 to 336 ms
at that rate.

## Third round: where the time goes

On a 32-core EPYC VM of its own: one virtio queue without FUA, `mq-deadline`, and ext4 **without a
journal**. So the journal commits that I suspected do not exist here; growth costs an inode and a bitmap
write instead. Nothing below was measured on a journalled file system or on a disk with FUA.

### The disk

Threads that each write 20 KiB to their own file, commits/s, one run of 0.5 to 1 s each:

| Writers | 1 | 16 | 64 | 600 |
| --- | --- | --- | --- | --- |
| Buffered, `fdatasync`, seal, growing file | 3,058 | 10,448 | 17,885 | 12,040 |
| The same, overwriting (format 1 after its first MiB) | 4,733 | 16,643 | 29,691 | 16,517 |
| `O_DIRECT`, `fdatasync` | 5,553 | 18,918 | 38,565 | 22,558 |
| `O_DIRECT`, `O_DSYNC` | 6,198 | 22,437 | 33,200 | 22,245 |
| `O_DIRECT`, no sync | 11,402 | 40,965 | 57,325 | 36,688 |
| `fdatasync` of a clean file | 16,856 | 59,496 | 83,171 | 36,015 (4 KiB series) |

With 4 KiB and 600 writers: `fallocate` instead of written zeros gave 15,206 (growing 12,611, overwriting
16,369), and `O_DIRECT` with a buffered seal in the next block 12,990 against 23,714 without it. Padding to
512 bytes instead of 4,096 gave 18,304 against 16,282 to 17,688 on a busy VM, which is within its noise.

**Throughput falls as writers are added.** With 600 blocked writers a commit costs 450 to 1,000 µs of CPU,
with 64 only 60 to 150. `perf` shows the write-back throttle (`wbt_wait`, buffered writes only) and the flush
queue's lock. That explains the gap of the second round. At 10,000 messages/s the demand, 19,400 commits/s,
lay between the disk's rate with few writers (30,000) and with all of them (16,500). Once a backlog forms, it
stays. The cold start of 600 growing files forms one. The outbox benchmark is not immune: in one of four runs
of the old code at that rate it gave 117 ms instead of 6 to 8. The lab's records are in `/dev/shm`, and played no part.

At realistic rates a commit is three requests in turn (692,072 for 234,000 commits): the data, the inode and
the flush. Without a journal, ext4 writes the inode whenever its mtime has changed, even for `O_DSYNC`, and a
program cannot turn that off.

### Each change by itself

p99 in ms of `peak-durable.toml` on the disk, 8 s, seed 1, one run per cell unless it lists several:

| Prototype | 10,000/s | 40,000/s |
| --- | --- | --- |
| Format 1 | 378 | 788 |
| Extend files in steps of 256 KiB | 76 | not run |
| Preallocate 1.25 MiB | 240 | not run |
| Both | not run | 522 |
| `O_DIRECT`, no seal | 118 | 352 |
| `O_DIRECT` and steps | 107 (invalid) | not run |
| `O_DIRECT` and preallocation | 69 | 275 (with steps) |

The buffered rows at 10,000/s mostly show which side of the collapse a run fell on. I kept preallocation and
not the steps, which need a size check in every commit and a second try on a full disk.

| Format 2 | 12,000/s | 40,000/s |
| --- | --- | --- |
| As released | 75 | 274 |
| Without preallocation | 84 | 334, against 305 and 313 in its series |
| Without `O_DIRECT` | 238 | 481 |
| Direct writes up to 8 MiB instead of 1 | 70 | 265 |
| Receipts on tmpfs, to attribute their share | 69 | 206 |

The 8 MiB limit was dropped. For one outbox, which is how a gateway runs, it raised p99 at 670 messages/s from
1.5-2.4 ms to 4.7-5.0 ms, probably through page faults in the aligned copy. One outbox gains nothing from this
round: at 670/s p99 was 1.4-1.8 ms and is 1.5-2.4; at 20,000/s p50 was 1.1-1.6 ms and is 1.4-1.5. At 50,000/s
(0.9 GB/s) one outbox falls behind with either format. Twelve VMs with one format 1 outbox each, at 67
messages/s, had a p99 of 2.2 to 6.0 ms.

Not built: overlapping one outbox's commits, which adds requests to a disk that is short of them, and ends the
rule that a later header proves an earlier frame.

### Old against new

Alternating, seeds 1 to 3, commits 21cef85 and 6d410a7, p99 in ms:

| | Format 1 | Format 2 |
| --- | --- | --- |
| 40,000/s, 20 s | 1,114 (invalid), 727, 648 | 320, 337, 373 |
| 10,000/s, 10 s | 351, 281, 290 | 68, 72, 72 |
| 7,000/s, 10 s | 72, 68, 71 | not run |

`docs/storage.md` has the runs at 40,000/s and 11,000/s of commit 87a8676, and the other rates of 6d410a7.

### The roofline

At 40,000 messages/s the outboxes make about 19,000 commits a second and write 0.9 GB/s. By `fio`, the commits
take 19,000 / 30,000 = 0.63 of the disk and the bytes 0.9 / 2.3 = 0.39, so the disk is full. 600 writers at 19,000
commits/s take about 30 ms each, and a message waits for one and a half commits three times. To stay within
20 ms the disk would need nearly all 76,000 syncs a second; with 600 writers it does 49,700 writes *without* a
sync. No change to the library closes that.

### Why the tmpfs runs were invalid

The hypervisor. Two runs of the old code were invalid (emulator 3.2 and 3.7 ms late) in calls with 71 and 114 s
of CPU wait. All 12 later tmpfs runs, of either format, were valid, with 0 to 19 s of steal time. I had suspected
first-touch page faults in tmpfs; preallocating changed nothing (79 and 72 ms against 71 and 70). The durable
scenario is more exposed than `peak.toml`: a gateway takes 370 µs per message instead of 200, mostly for waking
the outbox thread and the application twice each, which fills 15 of the gateways' cores. I left that alone. The
lab now records `counters.steal_seconds`; its limits are unchanged.

## Repeated on the last commits

On the idle VM, after the changes to the attach protocol and to memory admission. `47f6817` differs from the other
two only in the contents of a renewal (`evicted-streams.md`).

| Run | Commit | Result |
| --- | --- | --- |
| `crashes.toml`, seeds 1 to 10, tmpfs | bf064d3 | 508 to 857 ms after the 30 kills, 216 to 319 ms after nine pauses and 703 after one. Seeds 9 and 10, with that pause among them, were invalid: the host withheld 99 and 134 s of CPU. |
| `extra/standby.toml`, seeds 1 to 3 | bf064d3 | 1,026 to 1,122 ms. Seed 3 was invalid (emulator 6 ms late). |
| `peak-durable.toml`, seeds 1 to 3, all valid | 05ca12e | p99 71.4, 71.3, 71.0 ms on tmpfs and 343, 329, 332 on the disk; `peak.toml` 60.5, 62.1, 61.5 |
| `takeover.py postgres`, three trials each | 47f6817 | 1.04 to 1.20 s with 60 gateways and 1.35 to 1.39 s with 600. The earlier, slower figures were from a shared machine. |

On 805e555, a refactoring, the host was contended at first and withheld up to 285 s of CPU per run. No run had a violation.

| Run | Result; \* is invalid |
| --- | --- |
| `crashes.toml`, seeds 1 to 10 | At most 723 ms in six runs, and 961\* in the first four |
| `extra/standby.toml` | 1,136\*, 1,106 and 1,052\* ms |
| `peak.toml`, p99 | 290\*, 63.8\*, 99.6; on a quiet host minutes later 60.4, 61.9, 62.0 |
| `peak-durable.toml` on tmpfs | 18,402\*, 3,050\*, 85.6; on the quiet host 69.9, 71.4, 70.6 |
| `peak-durable.toml` on the disk | 299, 1,114\*, 703\* |

The durable peak takes 40% more CPU than the plain one, so a starved host hurts it far more.
