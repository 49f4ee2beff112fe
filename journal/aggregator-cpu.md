# The aggregator's CPU time per message

**Problem.** At `639a5f2` an aggregator took as much CPU time at the peak load as `tcp-bbr`, softirq included, and the target was 0.75 of that. With the
lab's six CPUs it had three I/O threads, which were 85% busy, so every disturbance reached p99. The second target was 25 Gbit/s into one process with
1,500-byte packets. [receiver-threads.md](receiver-threads.md) has the earlier rounds.

**Result.** The CPU target is missed: the ratio is 0.92 to 0.95, and was 0.99 to 1.05. The fourth thread, and the replies that a relieved thread no longer delays, use up part of the
savings; a gateway also takes a sixth more CPU time, probably for those replies. One process receives 25 Gbit/s only while packets reach its sockets in batches.

These are alternating, valid runs of 10 s with seeds 1 to 3. "After" has all changes of this page, and the reserved tags.
It was built with the switches of the method below, all on. *Own* is another topology: 300 gateways at round trips of 15 to 120 ms, and 50,000 messages/s of 1 to 128 KiB.

| | p50, ms | p99, ms | Aggregator, µs per message | Softirq | Gateway |
| --- | --- | --- | --- | --- | --- |
| `peak`, `639a5f2` | 41.9, 30.5, 34.4 | 99.5, 76.8, 79.8 | 67.3, 67.7, 66.6 | 8.3, 8.1, 7.9 | 189, 208, 202 |
| `peak`, after | 26.6, 27.6, 26.8 | 61.6, 67.6, 65.5 | 62.3, 60.8, 60.4 | 8.5, 8.1, 8.4 | 240, 231, 229 |
| `peak`, `tcp-bbr` | 19.9, 20.9, 19.8 | 117, 128, 118 | 57.1, 54.4, 56.1 | 18.2, 17.9, 19.0 | 148, 142, 140 |
| Own, `639a5f2` | 57.1, 60.0, 62.1 | 115, 135, 134 | 40.7, 36.8, 37.8 | 3.3, 2.9, 3.4 | 130, 117, 120 |
| Own, after | 57.6, 60.7, 62.0 | 116, 138, 138 | 32.0, 31.2, 30.1 | 3.4, 3.4, 3.4 | 125, 121, 119 |

In all 24 runs of `peak` with four threads, variants included, p99 was 61 to 72 ms.

Capacity, in MB/s of payload; 25 Gbit/s is 3,125. The runs use `--direct --io-threads 13` and 120 gateways, in a network namespace whose loopback has an MTU of 1,500. An asterisk marks an invalid run.

| Offered load | Segmentation offload | `639a5f2` | After |
| --- | --- | --- | --- |
| The sizes of `peak`, 180,000/s | On, so that a batch arrives as one socket buffer | 1,912, 2,020, 2,048 | 3,415, 3,204\*, 3,363, with a p99 of 122 to 242 ms |
| The sizes of `peak`, 130,000/s | Off | Not run | 1,869, 1,919, 1,837 |
| 1 MiB, 3,200/s | Off | 1,974, 2,156, 2,216 | 2,651\*, 2,673, 2,840 |

Without the offload the gateways and the softirq take 17 to 20 of the 32 CPUs, and the aggregator 9, so those rows may not show its limit. With only 40 gateways and
12 threads, an earlier build carried 2,874 MB/s with the offload, and 1,531 without, where it did not drain in time.

## Method

The virtual machines have no performance counters, and whole runs vary by 5 to 10%. So a throw-away build switched each change on or off at random in
every slice of 20 ms, in each I/O thread. A least-squares fit of a slice's CPU time to its packets, its settlements and the switches gives every change's
own effect from one run, with a standard error of 0.3 to 0.6%. Changes that cannot be switched were counted in instructions, with `callgrind` on
`pullwire-lab simulate`. All times are from an otherwise idle Zen 3 with 32 vCPUs, unless stated.

The method failed on the development machine, at a load of 40 to 120: the emulator ran late, the link controller took that for a queue, and the runs measured a backlog.

## What each change gains alone

The change in the I/O threads' CPU time, in percent, for seeds 1 to 3:

| Change | `peak` | Own |
| --- | --- | --- |
| The receiver does not compute the salt | -8.5, -8.1, -9.2 | -7.6, -7.7, -7.2 |
| A tick of up to 1 ms | -6.6, -7.0, -7.8; earlier -6.2, -7.3, -7.2 | -11.0, -10.5, -9.2 |
| A direct-mapped cache before the session hash map | -1.2, -0.9, -0.5; earlier -1.4, -1.5, -0.9 | -1.3, -1.4, -0.3 |
| Prefetch the sealing key and the ack ranges | -0.2, -0.5, -0.4; earlier -0.3, -0.6, -0.9 | 0.0, -0.9, -1.3 |
| Prefetch a fingerprint chain before its search | -0.7, -0.3, -0.9; earlier -0.5, -0.8, -0.4 | -0.6, -0.1, -1.3 |
| `vzeroupper` after ISA-L. An earlier trial on Emerald Rapids gained 8 to 11%. | +0.2, -0.1, 0.0 | +0.3, -0.6, +0.5 |

Small changes to the path of a packet and to `write_varint` removed 4% of the instructions outside the cipher. That count includes a change to `write_varints` that was not kept, and they were not timed.

**The salt.** The receiver used to recompute the salt, because it replaced 4 bytes of the tag. It now precedes a full tag. That costs 4 bytes per packet,
or 0.3% of the link. Skipping the check without them would have left a 96-bit tag. A random salt would also save the sender's computation, but a restored
machine repeats its random numbers.

**The tick** grows from 0.5 ms at a utilization of 20% to 1 ms at 40%. A lightly loaded thread has no use for the saving. Whole runs of `peak`, seeds 1 to 3, with four threads and
before the tags were reserved ahead:

| Variant | p50, ms | p99, ms | Process, µs per message |
| --- | --- | --- | --- |
| Tick of 0.5 ms | 26.0, 26.3, 26.2 | 61.3, 61.7, 67.8 | 74.1, 71.0, 68.6 |
| Up to 1 ms; the application polls every half tick | 26.8, 27.4, 26.9 | 62.2, 62.9, 64.1 | 67.2, 63.4, 66.1 |
| The same, and settlements are answered before the tick's reads | 26.8, 27.9, 26.8 | 66.2, 67.2, 65.9 | 65.1, 65.3, 65.3 |
| The previous row, and the application polls every quarter tick | 26.2, 27.2, 26.4 | 63.7, 64.6, 63.5 | 69.3, 68.2, 66.4 |
| The third row, and the application is woken (seeds 2 and 3) | 26.9, 26.1 | 64.0, 64.2 | 67.2, 61.5 |
| The fourth row with three threads | 29.1, 29.3, 26.4 | 92.0, 73.4, 68.9 | 68.6, 63.2, 56.2 |
| `tcp-bbr` | 20.0, 20.9, 19.8 | 120, 126, 118 | 57.4, 52.5, 56.7 |

Softirq time was 7.3 to 9.9 µs, and 17.5 to 20.6 for TCP. The application still polls every 250 µs, because a longer interval cost 0.4 to 0.7 ms at the median.

**The thread count.** The rows with three and four threads show why the default may now take two thirds of the cores instead of half: a fourth thread costs CPU time, and
lowers p99 by 5 to 28 ms. "All cores but two" gives the same count for six cores, but leaves too little for a SQL consumer on a larger machine.

## What failed

| Attempt | Change in the I/O threads' CPU time, % |
| --- | --- |
| Answer the settlements before a tick's reads, in an output step of their own. The median did not fall. | +1.3, +1.3, +1.6 |
| Compute the CRC-32C from the packet instead of its copy in the message | +0.1, -0.2, -0.5 |
| Prefetch each batch's `ConnectionRecord`s | -0.5, +0.1, -0.5 |
| Prefetch the small arrays behind a session and its reassembly slot | -0.5, -0.3, -0.2 |
| Parse a data frame with the reader in registers | Not timed; it saved 0.5% of the parser's instructions |

**Wrong guess: that the protocol's time is cache misses, which a better layout removes.** The gains of four further prefetches and the session cache add up to 3%. The core
executes about 55,000 instructions per message without the cipher, 1,500 of them for each packet, and no function has more than a tenth of them. A vCPU is probably one
thread of a core whose other thread is busy too. The time seems to follow the amount of code at least as much as the data, and a new layout was not built.

## The roofline

One `perf` profile of the process, scaled to the 65 µs of the unprofiled runs. It is from before the tags were reserved ahead. The floor keeps the measured cost of each step
that no protocol can avoid; it is computed, not run.

| µs per message | Measured | Floor |
| --- | --- | --- |
| The kernel in the I/O threads: 6 socket buffers in, 1.3 packets out, wake-ups | 21.7 | 17.2 |
| AES-GCM with AVX2 | 8.5 | 6.3 |
| Copy, CRC-32C and erasure code | 3.2 | 1.6 |
| Sessions, credit, receipts and `malloc` | 27.2 | 0 |
| The application's thread | 4.2 | 2.4 |
| Softirq, both ends | 8.3 | 7.6 |
| Total | 73 | 35 |

On the Zen 5, about 3% of the process is interrupts that return socket buffers to the CPU that allocated them. Only the host's `net.core.skb_defer_max` changes that.

## Not adopted

**Another AES-GCM.** ipsec-mb 1.3 uses VAES only with AVX-512, and stores to one global variable in every call. An earlier throw-away routine with 256-bit VAES saved 5 to 6% on Zen 3.
The only other library of Debian 12 that was tried is libgcrypt, whose counter mode has 256-bit VAES. On a busy Zen 5, with 150 keys, in ns per opened packet of two runs:

| Library | 64 bytes | 1,440 bytes |
| --- | --- | --- |
| ipsec-mb 1.3, AVX-512 | 27, 38 | 89, 132 |
| ipsec-mb 1.3, restricted to AVX2 | 32, 57 | 318, 467 |
| libgcrypt 1.10.1 | 94, 147 | 393, 485 |

It is no faster, and OpenSSL 3.0 is [much slower](packet-protection.md). A newer library from outside Debian would give the default build nothing, since that build
uses only `packages.txt`, and would add a second source of security updates. A cipher of our own is not worth 6%.

**PGO and LTO.** An earlier trial gained 5% at an Intel aggregator, nothing measurable on Zen 3, and 11% at a gateway; LTO and `-O3` alone gained under 2%. A committed profile goes
stale. A profile that the build generates with the simulator is reproducible, but any edit changes it, and so recompiles the whole library twice. The flags are unchanged.
