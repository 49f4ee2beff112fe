# The sender with a long backlog

**Problem.** One connection should carry 1.5 GB/s of 4 MiB messages, and 16 of them 4 GB/s. Both rates
had been seen, but only in runs that the lab marked invalid: the load generator was 7 to 80 ms late.
That had been put down to the lab. Most of it was the library.

Figures are from `scenarios/direct/one-connection.toml` and `large-messages.toml` on the shared Zen 5
development machine, whose speed drifted by up to 1.7 times within minutes. So the profile shares and
the lateness are sound, and the rates are only indications. `docs/figures/sizing.md` has those of an idle machine.

| Step | Its own effect |
| --- | --- |
| Start | One connection: 0.89 GB/s; generator p99 lateness 80 ms, and 38 ms at half the load. The I/O thread unlocked the core after each 256 KiB and locked it again at once, so `send` waited until the backlog had ended. |
| A second mutex in front of the first, so that a waiting thread goes next | Lateness 38 to 12 ms, and no more throughput. Two threads now took turns to transmit, and each turn began with a wake-up. |
| While the I/O thread has a backlog, other threads leave the transmission to it | 0.87 to 1.63 GB/s in successive runs; lateness 5.5 to 8.9 ms. |
| Prefetch the next frame's source while this packet is encrypted | The copy fell from 1.2 or 1.4 to about 0.8 ms per message. No effect at peak (within 1%). |
| The lab prefetches a payload 4 KiB ahead of its check | The check fell from about 1.0 or 1.4 to 0.7 or 0.8 ms per message. One application thread had limited the aggregator to 3 GB/s. The TCP peers use the same check. |
| The lab generates up to four large payloads ahead, and keeps freed buffers | Aimed at page faults and `madvise` calls of 0.2 to 0.7 ms per message. Lateness stayed at 5.2 to 6.6 ms. |
| The condition variables also go through the second mutex (`FairMutex`) | Lateness 1.1 to 3.7 ms; four of four runs valid. No cost at peak. |

**Wrong guesses.** After the third row I blamed the rest of the lateness on payload generation, then on
page faults, then on a full send buffer (64 MiB made it worse: 4.7 to 31 ms). A log of each late message
ended the guessing: generation had finished 4 to 8 ms earlier, and the thread was inside
`poll_completions` for as long as one message takes to transmit. A `std::condition_variable` that
times out locks the inner mutex directly, and starved just as `send` had.

**Tried and dropped: encrypting straight from the payload.** GCM's multi-part calls read a packet's last
frame from the message, which saves the copy. Gateway CPU per 4 MiB message, two runs each: 4.8 and
4.5 ms with the copy; 6.0 and 5.2 without it; 4.9 and 4.9 without it but with the prefetch. At peak it
cost 1.5 to 3% more. The copy is the cache miss, and the miss only moves into the cipher.

**GCC removes prefetches.** A helper whose only effect is `__builtin_prefetch` counts as free of side
effects, and the call is deleted unless it was inlined first. One measurement was made before I looked
at the disassembly. The helpers are now `always_inline`.

**Not built.** One connection is limited by one thread that encrypts and calls `sendmmsg`, in about equal
parts. A second thread for the system call would raise the rate at the cost of another hand-over.
