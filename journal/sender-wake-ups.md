# The sender: wake-ups per message

**Problem.** A gateway should use no more CPU than with TCP and BBR. With 600 gateway processes on 11
cores every wake-up starts with cold caches and TLBs, and costs 50 to 70 µs. No function has more than
6% of the profile except the context switch, and a `clock_gettime` call takes about 3 µs. So the count
of wake-ups is what matters. The baseline had 3.8 context switches per message, and the TCP peer 2.0.

| Change | Its own effect on `peak.toml` |
| --- | --- |
| `send` transmits under the core's lock on the calling thread, and moves a `timerfd` instead of waking the I/O thread | In the baseline already. |
| A thread that waits in `poll_completions` reads the sockets itself | 156,000 to 112,000 switches/s in one build with and without it. The I/O thread keeps 3% of the wake-ups. |
| A status that needs no grant gets a delayed ack | 1.95 to 1.70 control packets per message; p99 65.0 to 65.1 ms (simulated). Kept. |
| Outcomes at least half an ack delay apart | 1.95 to 1.88; p99 +0.9 ms (simulated). Dropped. A whole ack delay: 1.79, +2.0 ms. |
| Grants at least half an ack delay apart | 1.94 (simulated). Dropped. |
| Ack delay RTT/4 instead of RTT/6 | 1.88; p99 +0.3 ms (simulated). Dropped. |
| Link-time optimisation, for fewer code pages | 190 and 193 µs against 185 and 212 without, on a busy host. No gain shown. Dropped. |

**How the waiting thread takes over.** Each socket and the timer are in two epoll instances with
`EPOLLEXCLUSIVE`, the application's first. The kernel gives an event to the first instance that has a
waiter, so there is no hand-over protocol and no system call to switch, and the I/O thread covers
whenever the application is away. One shared epoll instance would be simpler, but then another thread
could not wake the application in particular. An application that polls `get_descriptor()` still pays
both wake-ups.

**Result: the target is missed.** Three alternating 6 s runs on an idle 32-vCPU Zen 3 machine, µs of
process time per message: baseline 194 to 200, commit `3f1e490` 195 to 203, TCP 145 to 150. Between
those commits came repair frames, conditional credit and a new uplink model, which lowered p99 from
85 to 68 ms and used up the saving. The CPU gain of each row above could not be separated: every
series that tried ran on a contended host, where identical runs gave 190 to 282 µs.

Wake-ups per message now, counted in the gateways (2.5 in all):

| Cause | Per message |
| --- | --- |
| The application's next message is due | 0.90 |
| A packet with an outcome | 0.59 |
| An ack or a grant, after which data is sent | 0.39 |
| The pacing or conditional-credit timer, after which data is sent | 0.32 |
| A packet after which nothing happens | 0.26 |
| The I/O thread, any cause | 0.08 |

TCP needs the first two only. It paces and handles acks in softirq, which is not process time: 19 to
20 µs per message against 7 to 9 here, and more that the emulator's threads are charged for. Not
tried: handing bursts to the kernel with `SO_TXTIME`. It would remove the timer row, but needs the `fq`
queueing discipline on every uplink, and commits bytes to a path earlier.

## Second round

Two labs that run side by side on the same CPUs, at a quarter of the peak each, compare gateway CPU to
about 1% even while the host's speed drifts. Each figure below is one such pair on the Zen 5.

Early rates had lowered p99 by 5 ms and raised the wake-ups to 3.36 per message, counting every `send`.
A count by cause and effect showed that over a fifth of them sent nothing and reported nothing.

| Change | Its own effect | |
| --- | --- | --- |
| A credit timer is set only if it leads to a packet. Expiry and maturing are otherwise applied at the next call. | 0.34 fewer wake-ups per message; CPU -4.4%; simulated p99 unchanged | Kept |
| No new request while one is open, unless the demand has outgrown it by the standing credit, which its grant tops up anyway | Simulated `sendmmsg` calls 1.86 to 1.55 per message; CPU -5.3%; simulated p99 58.8 to 58.7 and 61.0 to 61.0 ms, with cuts 95.5 to 96.8 in the worst second | Kept |
| Ack delay RTT/3 instead of RTT/6 | Control packets 1.45 to 1.29 per message at the same p99, but CPU only -0.9%. It also halves the uplink model's samples. | Dropped |
| Deferring grants up to 100 KB that conditional credit covers | Control packets -2% | Dropped |
| Early steps of 24,000 bytes, and no timer for early rates below 1.5 MB/s | CPU -6.8%; either alone costs about 0.6 ms of simulated p99 | Dropped |
| Leave the timer early if the application's own deadline comes first | +0.4% | Dropped |
| Link-time optimisation and `-fno-plt` | -1.3, -1.7, +3.4% | Dropped |
| After each wake-up, prefetch a recorded set of the sender's cache lines | -2.3%; -4.9% with the pages of libc and the vDSO; no more with the library's code | Dropped: too intricate |

**The target is still missed.** What is left per message, beside the send and the outcome that TCP has
too: 0.40 timers that release early or conditional credit, 0.2 grants, 0.06 pacing timers, and 0.35
acks and grants after which nothing happens. The first two are what the lower p99 is made of. TCP does
the same work in softirq, which is not process time.

On the idle Zen 3 at `ab74865` a gateway takes 186 and 172 µs against TCP's 140 and 140: 1.28 times.
