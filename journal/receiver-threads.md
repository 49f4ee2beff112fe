# The receiver's I/O threads: ticks, output pacing and cache misses

**Problem.** The targets were 0.6 of the TCP peer's CPU per message at peak, and 400,000 messages/s of
2 KiB. The baseline's I/O threads spent 40% in user space (7% in AES), 24% in `sendmmsg`, 22% in
`recvmmsg` and 12% in the scheduler, on a Zen 5.

**Measuring was the hard part.** The development machine ran builds and fuzzers throughout (load 70 to
600). There the I/O threads waited 5 to 20 ms for a CPU, and nearly identical builds gave 39 to 74 µs per
message. One series on an idle machine is sound. A second, which switched each change off in turn, hit
a contended host and is mostly void. So some rows below have a count and no CPU figure.

## Peak

| Change | Its own effect |
| --- | --- |
| A busy thread sleeps to the next tick instead of waking per packet | 22,900 to 6,100 wake-ups/s over four threads. In the baseline already, at 250 µs; now 500 µs. An idle thread still wakes at once. |
| Fewer control packets | See [sender-wake-ups.md](sender-wake-ups.md): 13%. |
| One arena for buffers | See [message-buffers.md](message-buffers.md). |
| Interval sets hold two ranges inline; the receipt table hashes its senders | `memcmp` fell from 2.4% to 0.7% of the profile. |
| Prefetch the sessions, paths and keys of a whole batch | Lookup and prefetch take 3 to 4% of the profile. No gain was shown in CPU: 52.9 µs without and 53.6 with, in one pair of disturbed runs. The second round, below, shows 3%. |
| No kernel timestamps (an experiment) | 53.6 against 53.6 µs. They stay. |
| OpenSSL 3.0 instead of ipsec-mb (an experiment) | 64.5 against 53.6 µs, in one pair of disturbed runs. |
| Two threads instead of three | On the Zen 3 they saturate: 160,000 to 370,000 socket drops in each of three runs. The default for 8 Gbit/s is now four. |

Three alternating 6 s runs on the idle 32-vCPU Zen 3, three I/O threads:

| | µs per message | Softirq | p99, ms |
| --- | --- | --- | --- |
| Baseline `48f1c17` | 59.6 to 60.7 | 7.8 to 8.4 | 85.2 to 85.8 |
| `3f1e490` | 53.2 to 56.9 | 7.1 to 9.2 | 66.8 to 68.0 |
| TCP, BBR, TLS | 54.2 to 56.9 | 19.2 to 20.0 | 86.7 to 88.4 |

**The target is missed:** 0.94 of TCP as process time, 0.81 with softirq. The crypto library is worth
about 11 µs of that, so with OpenSSL pullwire would cost more than TCP. On that machine `recvmmsg`,
`sendmmsg`, AES and the application alone come to 31 µs, which is already 0.55 of TCP. The cause is
structural. A message is 14 packets that arrive one by one from a 100 Mbit/s line, so GRO finds
little to merge, and each is a kernel call's worth of work in the process. TCP does that work in
softirq and reads many packets at once.

## 400,000 small messages

The first run confirmed 19,000 a second and dropped 883,000 batches at the sockets. The threads spent
70% in `sendmmsg`. At a round trip of 0.1 ms, a sender without credit sent a status for every new
message, each status got a reply at once, and reading was cut off after 200 µs to send those replies.

| Step, four threads | Confirmed per second (busy host) |
| --- | --- |
| First run | 19,000 |
| Read until the socket is empty, lengthen the tick to three times the sending time, and let senders space their requests by the receiver's observed lag | 273,000, and 138,000 and 46,000 when repeated |
| The aggregator gets its own CPUs and scheduler group in the lab; reads keep the short tick and only output is paced; the window frame states that delay | 332,000 |
| The same build on the idle machine | 400,000 in 3 of 3 runs, p99 16 to 20 ms, 9.4 to 9.8 µs per message |

The delay is stated because a sender cannot observe it: an ack's delay field refers to the newest
packet, which under steady traffic is always recent. Sending time is measured as CPU time, so that
preemption does not lengthen the pause.

**Open.** Credit follows the link, not the threads. Offered more than they can read, they drop at
the socket and goodput falls below their capacity. Offered 400,000 a second on the busy host, 1, 2, 4
and 8 threads confirmed 46,000, 142,000, 272,000 and 378,000. [overload.md](overload.md) has the later
fix, which also replaced the output pacing.

## Second round: cache misses, measured in time slices

**A method that works on a disturbed host.** Two labs side by side on the same CPUs compare gateways to
1%, but aggregators only to 10%, since one thread's speed depends on which core it shares. What worked:
switch the variant every 20 ms *inside one run*, and divide each variant's process time by its packets.
That repeats to about 1.5%. The runs below are of half the peak (300 gateways, two I/O threads) on the
Zen 5. Each figure is one run's change in CPU per packet.

The profile there, in µs per message: `recvmmsg` 22, `sendmmsg` 14, AES 7, protocol 34 with no function
above 3, copy and erasure code 3, wake-ups 3, application 13. The TCP peer had 94 in all. So with no protocol work
at all the ratio would be 0.65. There are 1.07 system calls and 0.34 context switches per message,
against TCP's 6.2 and 1.15: calls are not the cost, cold memory is.

| Change | Its own effect | |
| --- | --- | --- |
| 16 buffers per `recvmmsg` instead of 64 | -2.1, -5.4%. 8 and 4 are no better. | Kept |
| Prefetch the next frame's destination | -2.8, -5.4, -2.4, -4.6% with `prefetchw`; the portable instruction, which is used, gains about 1% less | Kept |
| Non-temporal stores for the copy instead | -1.3, -4.3% | Dropped |
| Session prefetch as a whole, now that it can be resolved | Without it: +3.4, +4.0, +2.7, -0.4, +3.4% | Kept |
| Do not prefetch the sealing key | -1.3, -4.5% | Kept |
| Do not prefetch the stream record | -2.8, -2.1% | Kept |
| Receipts are appended, and sorted only if they survive a compaction | Tree insertion and `malloc` were 2.5 of 77 µs in the profile; not timed by itself | Kept |
| A waiting application thread polls every half tick instead of being woken | Four threads: -3.3, -1.8, -3.0, -2.4%. Two threads: -0.2, +1.6%. | Kept |
| A direct-mapped table in front of the session hash map | -0.2, +1.8, -0.3, -1.8, +0.6%, although the lookup was 3% of the profile | Dropped |
| Prefetch the sessions that are due a control packet | -4.2, -1.6, -2.2, +0.7, -0.1% | Dropped |
| Prefetch for settlements; the reassembly slot; only the arrival path; 8 KiB of a payload for the application | Each between -2.6 and +0.4% | Dropped |
| Huge pages for the heap (side by side) | +4, +7%, within that method's noise | Dropped |
| A tick of 1 ms | Four threads: -6.7, -6.2%. Two: -3.0%. | Dropped, see below |

**Wrong guess:** that a function's share of the profile is what its removal gains. The line fill
buffers are the limit, so a miss that is removed often reappears in the next function, and prefetching
less gained as much as prefetching more.

On the idle Zen 3, three 7 s runs of `peak.toml` each:

| | µs per message | p99, ms |
| --- | --- | --- |
| Before, `2166236` | 59.9, 58.7, 58.3 | 73.7, 66.4, 66.7 |
| After, `b1379f5` | 54.8, 51.0, 56.0 | 66.3, 66.7, 66.5 |
| After, with a tick of 1 ms | 48.8, 50.7, 53.2 | 69.6, 67.4, 69.3 |
| TCP, BBR, TLS | 58.3, 58.9, 56.7 | 90.6, 102.6, 101.7 |

The longer tick buys 6% for 1 to 3 ms of p99, which is the headline, so it stays at 500 µs. The gain on
this machine is about half the sum of the rows above. [af-xdp.md](af-xdp.md) has the attempt to
replace the socket. Not tried: AES-GCM with 256-bit VAES, which Zen 3 has and ipsec-mb 1.3 does not
use. It might save 4 µs, and would be our own cipher code.

**At the end of the round** (`ab74865`, idle Zen 3; `docs/figures/sizing.md` has every run): 51.8 and 49.0 µs
against TCP's 55.2 and 54.8, so 0.92 where the target is 0.6. Without any protocol work the profile of
that machine would still come to about 0.65.

## The tick follows the round trip

`lan.toml` before its first burst, on an 8-vCPU Zen 3 whose host was busier in the second run:

| Tick | p50, ms | p99, ms | Aggregator, µs per message |
| --- | --- | --- | --- |
| 500 µs | 1.93, 2.30 | 4.7, 6.4 | 56, 56 |
| 100 µs, and the application is woken | 1.42, 1.97 | 5.9, 9.3 | 77, 71 |
| None | 1.38, 1.90 | 5.4, 8.0 | 91, 79 |
| `tcp-bbr`, invalid runs | 1.16, 1.82 | 6.4, 11.3 | 59, 58 |

The tick is now a sixteenth of the mean round trip, at most 500 µs, and off below 100 µs. That buys
0.5 ms of the median for about half more CPU. p99 was worse in both runs. The gateways had three CPUs,
so it needs a repeat on a larger machine.

**Open: stolen CPU time.** `benchmarks/steal_cpu.py` takes a quarter of the time in bursts of 5 to
20 ms. With 60 of peak's gateways, 3,000 messages/s and 600 Mbit/s on that machine, pullwire's p99 went
from 208, 219 and 626 ms to 672, 5,450 and 4,903, and two runs lost a quarter of their goodput.
`tcp-striped` went from 505, 1,552 and 1,291 to 829, 2,569 and 1,865. Ten of the twelve runs were
invalid, so they only suggest that pullwire is the more sensitive one. The cause is not known.

## The cost of handling packets at once on a LAN

`scenarios/extra/lan.toml` without its bursts, seeds 1 to 3, on 8 cores at b5bdec4. Without the tick, p50 was 0.93, 1.41 and 0.97 ms against `tcp-bbr`'s 0.81, 1.07 and 0.84, and
p99 3.71, 6.12 and 3.49 against 2.59, 4.93 and 2.57. The aggregator's CPU per message rose from 45-53 µs to 86-92; TCP takes 52-56.
