# Small messages: locks, system calls and cache lines

**Problem.** One connection should carry 3,000,000 one-byte messages a second. It carried 280,000 on an
8-vCPU Zen 3, with 30% of the profile in the scheduler: `send` took the core's lock twice, `acknowledge`
once, and each contention suspended a thread. With 2 KiB, each `send` made a system call.

Figures are thousands of messages per second from `pullwire-microbenchmarks
--benchmark_filter=stream_messages` on that machine. Each row adds to the one above. The machine's speed
drifted: the build of the second-last row gave 1,465 to 1,741 half an hour later.

| Change | 1 byte | 2 KiB |
| --- | --- | --- |
| Start: `acknowledge` and `consume` for each message | 301 | 62 |
| `acknowledge_all` and `consume_all` | 415 | 76 |
| One lock per short `send`; no clock read for `kNoTimeout` | 427 | 67 |
| One allocation and no pool lock up to 8 KiB | 537 | 86 |
| `FairMutex` spins for 50 µs before it blocks | 824 | 112 |
| `SendBatcher` | 797 to 1,025 | 199 |
| Payloads up to 64 bytes share blocks; completions move once | 1,202 to 1,281 | |
| `prefetchw` of deliveries that change threads | 1,206 to 1,235: no gain | |
| Inline cases of `IntervalSet`, `RingBuffer` and varints | 1,295 to 1,374 | 192 |
| The receiver passes on 512 messages at a time, has no tick on short paths, and skips a reference count | 1,167 to 1,747 against 1,465 to 1,741: no gain shown | |

The first five rows are single runs. A shared Zen 5 gave 2,698 and 580 for the second-last row. At a
load average of 44 it gave 1,536 for that row and 1,937 for the last. **The target is missed.**

**Costs.** With single `acknowledge` calls the spin raised one-byte messages from 539 to 596 at 40% more
CPU, and lowered 2 KiB messages from 106 to 79 at twice the CPU. `SendBatcher` then gave 156. The last
messages of a series of four or more wait up to 200 µs unless a thread waits in `poll_completions`.

**Roofline.** The target allows 333 ns for each serial stage. In the profile of the second-last row, the
receiver's thread takes about 770 ns per message and the sender's threads about 560, most of it under
one lock. AES is under 1% of that. The rest is allocation, cache lines that change cores, and
bookkeeping per message.

**Wrong guess.** A profile put 30% of the receiver's thread at its first atomic operations, which I read
as stores waiting for cache lines. The prefetch did not raise the rate.

**Not tried:** outcomes applied by range, a batch `send`, polling only the changed connection, and no
reassembly slot for a message of one frame. None of these changes was measured on `peak.toml`.

**`SmallVector`.** Twelve insertions and an erasure, on a busy machine: 26 to 42 ns; Boost's
`small_vector` 22 to 38; Abseil's `InlinedVector` 29 to 51. Nothing speaks against Boost's. The
replacement is still to do.
