# Message buffers: one best-fit arena

**Problem.** The baseline aggregator had 213 MiB resident with 44 MiB unconsumed. Each I/O thread kept
free lists by size class, up to a quarter of `memory_budget` in all. Every class of every thread kept
its own peak, and a large buffer that missed the lists went back to the kernel and was faulted in
again.

Page faults turned out to matter more than the memory. On a virtual machine whose host backs memory
on first use, touching 256 MiB cost 3 µs per 4 KiB page, and 0.2 to 1.9 with huge pages. During
a run it was worse: a probe in the I/O loop showed single reads of 8 to 10 ms of CPU, each matching one
fresh huge page. The socket overflowed, the backlog grew, and the backlog needed more fresh pages.

| Option | Result |
| --- | --- |
| Size classes per thread (baseline) | RSS 176 to 186 MiB in three 6 s runs of `peak.toml`. |
| Buffers above 32 KiB from one best-fit arena of 32 MiB huge-page regions, shared by all threads | RSS 123 to 126 MiB in the same series; the TCP peer has 128. Both include the lab's records. Kept. |
| Small buffers from the arena too | Not built. An arena operation takes 600 ns and a lock against 16 ns for a free list (`replace_buffer` in the microbenchmarks), and 90% of the messages are small. |
| Touch 128 KiB per connected sender in the background | Covered the ramp to the steady peak, but not an incast, which admits 256 MiB at once. Replaced: see [resident-memory.md](resident-memory.md). |
| Decrypt straight into the message buffer | Not built. The copy is 2% of an I/O thread with AVX-512 and 5% without. The offset is encrypted, so the packet would be written before it is authenticated. |

**Wrong guess.** The arena alone was expected to end the collapses on a busy host. It did not: 288
against 283 MB/s in one pair of runs. The threads also waited 5 to 20 ms for a CPU, and the rate
estimators took the stall for congestion. Those were fixed separately.

A buffer holds a reference to its arena, because a `Message` may outlive its `Receiver`. The arena
poisons free space under AddressSanitizer, so it hides no overflow.
