# The whole fleet: many machines, 10,000 gateways, 30 minutes

Every figure is one run unless it says otherwise. "Quiet" is an idle 32-vCPU EPYC machine. "Busy" is
a machine of the same size with a load average of 60 to 300 from other work, where two runs of one
build differ several times; it shows a mechanism and ranks nothing.

## Separate machines

8 aggregators on 8-core virtual machines, 600 gateway processes on 100 with 2 cores, MTU 1500. Half
had a round trip of 20 ms and 0.05% loss, half 40 ms and 0.2%. One path per gateway, peak's sizes, no
skew, `link_mbit = 1000`, 14 s and 10 s to drain. The machines' speeds vary by up to a factor of 2.

| Offered per aggregator | pullwire: confirmed/s in all | p99, ms | tcp-bbr: confirmed/s | p99, ms |
| --- | --- | --- | --- | --- |
| 1,000 | 7,934 | 87 | | |
| 2,500 | 19,922 | 89 | 19,931 | 107 |
| 3,500 | 28,006 | 110 | 26,249 | 10,435; 24 unconfirmed |
| 4,200 | | | 29,502 | 4,129 unconfirmed |
| 5,000 | 40,003 and 39,113 | 126 and 3,736 | 31,533 | 14,898; 3,180 unconfirmed |
| 6,500 | 50,321 | 4,140 | | |
| 8,000 | 50,235 | 10,265 | | |

The limit is the network's user-space tunnel process on each aggregator's machine: 78 to 96% of a
core, while the aggregator used 0.5 to 0.7 of its 8. A single slow machine makes the bad p99: in the
second run at 5,000 seven aggregators had 167 to 252 ms and one 7,447; for tcp-bbr at 3,500 six had 96
to 131 ms. So this compares behaviour on a packet-limited link, not peak speed. At 2,500 the
aggregator took 141 µs per message against 133 for TCP, and a gateway 469 against 315.

Faults, in runs of 60 s: half of the gateways partitioned for 3 s; an aggregator's power lost for 2 s
(receipts in memory); another aggregator cut one way from half of the gateways for 3 s.

| Run | Offered | Unconfirmed | p99 outside faults | p99 back under 400 ms, after a fault began |
| --- | --- | --- | --- | --- |
| pullwire, 3,500; also a gateway machine destroyed, its 6 gateways unchecked | 1,661,396 | 0 | 89 to 126 ms | 4 to 6 s |
| pullwire, 4,500 | 2,158,261 | 0 | 91 to 113 ms | 4 to 9 s |
| tcp-bbr, 2,500 | 1,198,984 | 105,849 | 113 to 200 ms | two aggregators never |
| tcp-bbr, 1,500 | 719,274 | 39,932 | 92 to 208 ms | the restarted aggregator never |

After the restart the TCP aggregator exceeded its memory budget while its gateways reconnected 5,000
times. I did not find out why. It may be our peer's reconnect logic, so it is no evidence against TCP.

**The checker first failed both pullwire runs**, with 2,071 and 1,009 `confirmed_before_taken`, and the
TCP runs with 1,370 and 852. I had guessed a clock uncertainty of 50 ms. All of pullwire's were between
one gateway machine and one aggregator, whose clocks I then measured 68 ms apart. With 75 ms the first
run has no violation. Ten minutes later that pair's fastest hand-over was 94.6 ms after the due time
and its fastest confirmation 19.8 ms after it, with TCP 97.2 and 18.8: the offset had grown to about
85 ms. The second run has no violation without that machine's 6 gateways, and none of another kind
with them. So across machines this one check is blind below 75 ms.

## 10,000 gateways

| Set-up | All confirmed a message after a cold start | After a restart | Aggregator CPU per message |
| --- | --- | --- | --- |
| Machines as above, 10,000/s of 2 KiB, before the changes | 6.9 s | 7.9 s | 193 µs |
| The same, after | 5.6 s | 7.4 s | 176 µs |
| The same, 600 gateways | 0.4 s | 0.7 s | 89 µs |
| Simulated, peak load, before (99%; no CPU cost) | 2.2 s | 2.0 s | |

The two runs with 10,000 are invalid by the load generator's lateness (12 and 23 ms; 200 gateways
shared 2 cores), and their CPU window includes the restart. 10,000 idle connections added 180,692 KiB
to the aggregator, 18 KiB each, including the message buffers that it touches in advance.

**40,000 messages/s is missed.** Quiet, `--direct`, peak's sizes: 24,500 messages/s at 114 µs, with
147,000 socket drops, against 40,000 at 48.6 µs with 600 gateways. That is 2.3 times; the target is
1.5. With emulated links the run was invalid and carried 26,000/s.

The standing credit that fits a 4 MiB buffer is under 1 KB per sender, so nearly every message needs
a grant of its own, and no two messages share a control packet. Sending those packets is the largest
cost: a third of the profile is the wake-up inside `sendmmsg` on loopback.

Worse, overload sustains itself. On the busy machine the first run confirmed 500 to 1,700 messages/s
with the I/O threads saturated. Probes, requests and MTU probes need no credit, so they keep the socket
buffers full. The drops hold the link estimate at its floor: one run's goodput was 14.3 MB/s, and 1/64
of the link is 15.6.

| Change | Why | Result |
| --- | --- | --- |
| The output delay includes the wait in the socket buffer, up to 1 s, and polls follow it | Round trips use kernel timestamps, so senders timed out on packets that were only waiting | With the next row, busy: 493 to 3,392 messages/s. Not the cure that I expected. Kept. |
| Standing credit under one packet is not rebalanced | Each change cost two packets | Not measured alone. Kept. |
| A forfeit of up to 8 KB waits for the next status; a grant of up to 16 KiB that conditional credit covers waits for the outcome | A packet trace showed a status and an ack to give back 306 bytes after every message, and a grant 0.5 ms before its outcome | Together, simulated: 3.40 to 2.65 packets per message towards the receiver, 2.82 to 1.68 back. On the machines 3.9 to 2.8 and 3.8 to 2.2. Simulated peak p99 64.8 and 66.4 before, 64.9 and 66.2 after; incast unchanged. Kept. |
| A handshake is replaced only by a source of under half the size | 11,400 handshakes were discarded in one run, as equal sources displaced each other | Not measured alone; the connect times above. Kept. |
| At an output delay over 25 ms: no MTU probes, no status for a new reply path, longer credit lifetime | One overloaded thread read per second 6,400 data packets, 5,900 MTU probes, 4,300 pings, 2,100 forfeits and 1,600 reply path changes | Busy: 6,291 messages/s, between 1,590 and 21,684 without it. No evidence; dropped. |

Not tried: 8 I/O threads, a larger `standing_credit`, and keeping socket drops of control packets out
of the link estimate. The probes that follow spurious timeouts, and the MTU searches that those
restart, are the next thing to remove.

## fleet.toml

| Run | p99, ms | The aggregators' p99, ms |
| --- | --- | --- |
| Simulated, 12 s (20 CPU minutes) | 71.0 | 70.2 to 72.0 |
| The same, aggregator 0 stalled for 6 s | | 9,571; the others 69.1 to 70.3 |
| Real sockets, quiet, dilated 10 times, 3.3 s, valid | 74.3 | 71.0 to 81.3 |
| Real sockets, busy, dilated 12 times, stalled; invalid (the emulator read 380 ms late) | 3,913 | 3,539 to 4,091 |
| Simulated, only 1 s measured | 73.5 | 69.1 to 93.9 |
| Simulated at a fifth of the gateways, load and link, 5 s measured | 110.1 | 89 to 157 |
| The same, aggregator 0 stalled for 3 s | | 4,906; the others 88 to 155 |

No run had a violation. The ratio of 1.3 holds on the full scenario and not in the short or the small
run, where each aggregator's p99 has far fewer samples. The first two rows predate the changes above.

## 8 aggregators and 600 gateway processes on one host

`--direct`, 2 KiB, 320,000 messages/s offered. **Missed**: every run is invalid, as the gateways ran
seconds late.

| CPUs for aggregators, gateways | I/O threads | Host | Confirmed/s | µs per message: aggregator, gateway |
| --- | --- | --- | --- | --- |
| 16, 16 | default | quiet | 289,000 | 36.4, 51.3 |
| 16, 16 | 1 | quiet | 307,000 | 19.7, 50.6 |
| All shared | 1 | busy | 8,700 and 9,000 | the aggregators got 0.17 cores each |
| 8, 24 | 1 | busy | 126,000 and 148,000 | 25 to 29, 96 to 101 |

The quiet runs delivered every message without a drop. The gateways need 16.2 cores and have 16, while
the aggregators use 6 of their 16. A split of 8 and 24 should therefore pass, but I could try it only
on the busy host, and left the lab's split alone.

## 30 minutes with recurring faults

`soak.toml` ran on an 8-core machine at 3,500 messages/s, 9% of peak, before the changes above. A 9 s
trial at 5,000 had been invalid by 1 ms of load generator lateness. I guessed that 3,500 would leave
room for the faults, and was wrong: **the run is invalid**, with a lateness of 12.6 ms against 5.
It had 6,301,862 messages and no violation; 39 were in gateways that were killed.

| Minutes | 0-5 | 5-10 | 10-15 | 15-20 | 20-25 | 25-30 |
| --- | --- | --- | --- | --- | --- | --- |
| Median p99 of the seconds without a fault, ms | 60.1 | 60.5 | 60.5 | 60.4 | 59.7 | 60.1 |
| The same for the second of a path cut | 105 | 108 | 103 | 106 | 105 | 104 |
| The same for an aggregator kill | 1,708 | 1,799 | 1,756 | 1,700 | 1,671 | 1,661 |
| Anonymous RSS at the end, MiB: aggregator 0 | 86.8 | 89.4 | 91.5 | 95.6 | 97.2 | 98.3 |
| Aggregator 1, killed every minute | 104.2 | 107.9 | 90.9 | 96.2 | 104.6 | 102.1 |
| Gateways, mean | 4.1 | 4.8 | 5.3 | 5.6 | 5.9 | 6.0 |
| Gateways, largest | 9.5 | 11.2 | 11.2 | 11.2 | 11.2 | 11.2 |

Descriptors stayed at 6 per aggregator and at most 11 per gateway. **Aggregator 0's memory is not
flat**: it gained 11.5 MiB in 25 minutes, or 4.6 bytes per message. Three short runs with 60 gateways
and 2 KiB messages narrow it down, without settling it:

- 5.4 million messages in 180 s raised the heap in use from 2.9 to 4.5 MB, 0.3 bytes per message, half
  of it in one step when other work started. That looks like queues that keep their largest size.
- Each restart of a gateway added about 4 KB, for its old stream, which is kept up to a limit per
  sender. The soak's 330 restarts explain 1.3 MB.
- Gateways stayed at 2.5 MB with small messages. The mean in the soak probably follows the largest
  payload that each process has had from `malloc`.
