# Finding the ingress and its overflows

All figures are simulated, one run each. Seeds 1 to 1,200 of `pullwire-lab networks` were the tuning set.
"The subset" is its 238 failures and 124 passes.

## Problem

238 of those networks failed, 10 by collapse. Traces of about 50 of them showed these causes.

| Cause | Evidence | State |
| --- | --- | --- |
| The controller never learned the rate | It needed 2% of loss from four senders within half a round trip. A buffer of 16 KB drops 1 to 10% when just two senders overlap. 140 networks failed by drops, and three collapses had at most three senders | Mostly fixed |
| Handshakes | 2,400 connections repeated hellos of 1,200 bytes on three routes every 300 ms into 13 Mbit/s. Five collapses began before the first message | Reduced |
| A sender's window never grew | Paced in bursts of two packets, no run was long enough for a rate sample, so 128 KiB stayed in flight on a path of 140 ms. p99 11.7 s; now 0.5 | Fixed |
| A path that gains 700 ms | One measurement entered that delay into the calendar, and stopped all grants | Fixed |
| Several receivers are each told their part of one link | `link_rate` is a ceiling, while the ideal gives a large message the whole link. 23 networks | Open |
| Unconfigured receivers share a shallow buffer | None of them sees the link busy, so each takes the drops for random loss | Open |
| One repair row for a message of 5 KiB | 1.31 wire bytes per byte; 1.27 without repair | Open |
| New senders overflow slow uplinks; a route change of all senders; fair shares at 80% load against an ideal that serves in order | Latency | Open |

## Design

No train of packets arrives faster than the link, and one that has queued arrives exactly as fast. In the traces
the fastest train of eight packets was 0 to 12% above the true rate, even at a quarter of the load. That gives a
rate to fall to at the first overflow, and a test of whether the link was busy when a packet was lost. Loss at other
times is the base. A cumulative sum of the rest replaces the rounds, so light loss from senders that take turns adds up.

I did not bound the granted bytes in flight. The failing buffers are a small part of the bandwidth-delay product,
so such a bound is never reached before they overflow.

| Change, each on top of the previous | Failures of the subset |
| --- | --- |
| Senders pace at their share, not in turns at the link's rate (with half the repair, which was not kept) | 209 |
| Trains and the cumulative sum; headers as handshake probes after 200 ms | 198 |
| Slower probing after an overflow, a smaller assumed buffer, no conditional credit in small buffers | 156 |

Of 109 networks that still dropped too much, 95 failed in one version. Without conditional credit 83 did; with a
buffer estimate that falls faster too, 77; with steps of 400 packets instead of 128, 69.

Headroom of at least 2.5% was the whole regression of `shared-ingress`, whose load is 97% of its link. In proportion
to the bandwidth-delay product over the buffer, and with expired credit granted again, its p50 and p99 fell from 201
and 926 ms to 136 and 633, and `narrow-link` with the true rate recovers in second 10 instead of 11. But weights
of 3 and 1 then gave 2.1 to 1, and 2.4 to 1 with 1% of headroom. I did not find the cause, so the 2.5% stays.

## Wrong guesses

| Option | Result |
| --- | --- |
| An account keeps its turn for 128 KB, to approach the ideal's order | 153 failures against 151; `shared-ingress` unchanged |
| Reservations reach further ahead, and grants are twice as large | 158 against 151 |
| 15% of headroom instead of 8% | No change in 72 networks with the true rate |
| A first buffer estimate of 32 KB | 71 of 109 against 69 |
| An unknown rate rises to 90% of the fastest train | Eight receivers each take the whole link: 0.6 to 0.9% dropped, against 0.4 to 0.7% at 60% |
| A load is not light while grants wait | Jitter pauses the grants, so a false alarm sustains itself |
| Once a route has answered, the others send only headers | A route that passes only small packets holds the handshake for good |
| Handshake timeouts double up to 900 ms | Fewer collapses, but only 573 of 600 senders return within a second of a restart |

## Result

Of the 2,600 seeds from 200,000, 305 fail and 3 collapse, against 428 and 12; other changes of the sender are included.
Two earlier versions without the minimum headroom failed 645 and 688 of 5,000 fresh seeds, with 9 and 12 collapses.

Some scenarios got worse, and the first two vary widely between nearly equal versions.

| Scenario | Before | After |
| --- | --- | --- |
| `link-dip`: p99 in ms; drops | 2,864; 0.45% | 3,209; 8.0% |
| `delay-spike`: the same | 2,147; 0.26% | 3,470; 1.8% |
| `large-burst` in ms | 3,951 | 4,127 |
| `shared-fleet`, burst in ms | 801 | 947 |
| Unconfigured `incast`, cold burst in ms | 1,167 | 1,334 |
| Unconfigured `narrow-link`, p50 in ms | 43 | 56 |
| `eight-receivers`, drops of three seeds | 0.45, 0.43 and 1.96% | 0.63, 0.56 and 0.79% |

The new controller has not been measured on real sockets or beside TCP.
