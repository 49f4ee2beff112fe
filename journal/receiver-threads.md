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
| Prefetch the sessions, paths and keys of a whole batch | Lookup and prefetch take 3 to 4% of the profile. No gain was shown in CPU: 52.9 µs without and 53.6 with, in one pair of disturbed runs. Kept for 10,000 sessions, where it is unmeasured; a candidate for removal. |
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
softirq and reads many packets at once. Not tried: AF_XDP, which needs privileges.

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
and 8 threads confirmed 46,000, 142,000, 272,000 and 378,000.
