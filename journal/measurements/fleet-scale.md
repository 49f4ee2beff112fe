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

## Second pass: 10,000 gateways at the full rate

[overload.md](../overload.md) has the largest change. All runs here are `--direct`, where a control packet
costs 17 to 28 µs, most of it for waking the gateway. A count of the packets by kind showed, per
message, 2.2 requests or polls, 2.2 pings and 4.3 replies in the first seconds of load.

| Change | Why | Its own effect |
| --- | --- | --- |
| Timeouts and polls wait at least 20 ms; an unused path is probed every 5 s, not 2.5; the reply path changes only for 1 ms of gain | On a path of 0.1 ms every scheduling delay was a timeout | Not measured apart. With all three, 20,000 messages/s need 0.8 requests, 0.1 pings and 2.1 replies per message. Simulated p99: peak 63.9 before and after, cuts 83.5 and 83.9. |
| Credit follows the I/O threads | | Quiet: 27,100 to 27,300 messages/s, drops 158,000 to 37,000. I had expected the full rate. |
| No pause of a thread's output | The pause also stopped the pacer | Quiet: 27,300 to 40,000 messages/s, 103 to 68 µs. |
| No loss reserve on a congested link | 15% of the credit expired unused | Simulated at a fifth of the size and 90% load: 166 to 179 MB/s. Peak is unchanged. |
| Sessions are checked half as often above 1,024 per shard; one that waits for memory is not reported again | 3% and 5% of the profile | Not measured alone. |

| Valid runs at 40,000 messages/s | µs per message | 600 gateways, same machine | p99, ms |
| --- | --- | --- | --- |
| Contended host | 67.6 | | 2,469 |
| Contended host | 70.4 | 53.3 | 1,075 |
| Quiet, `c0996ab` | 68.4 | 50.2 | 47 |

**Connecting.** `many-reconnects.toml` starts all at once under 10,000 messages/s, and later kills the
aggregator for 1 s. On the shared machine, seconds until 99% had a confirmation:

| Step | Cold | After the restart | Socket drops |
| --- | --- | --- | --- |
| Before, two runs | 24.2 and 22.9: some had not connected by the kill | 12.7 and 11.5 | 1.1 million |
| A sender that finds the server full asks again on one route after 0.4 to 0.8 s; a source displaces only one 8 times its size; a tenth of the reset hints | 8.8 | 13.2 | 1.4 million |
| A session with a reset hint is probed once a second | 8.3 | 10.4 | 0.9 million |
| The same on a host with heavy steal time | 8.6 | Not within 17 s | 1.0 million |
| The same, quiet; all of them | 4.8 | 5.6 | 1,125 |

Every one of these runs is invalid by the load generator's lateness, 34 ms on the quiet machine.
**Open:** without spare CPU a restart still overflows the sockets, which loses handshake packets too.
I did not find which packets fill them.

## Second pass: 8 aggregators on one host

I had predicted that 8 and 24 CPUs would pass. They did not: with more CPUs the gateways batch less, and
a message costs them 73 µs instead of 51.

| CPUs for aggregators, gateways | Offered/s | Confirmed/s | Load generator, ms | p99, ms |
| --- | --- | --- | --- | --- |
| 9, 23 | 320,000 | 318,000 twice | 5.2 and 5.5: invalid | 1,248 and 261 |
| 8, 24 | 320,000 | 321,000 | 5.8: invalid | 217 |
| 8, 24, heavy steal time | 320,000 | 159,000 | 638: invalid | 3,707 |
| 8, 24, 4 KiB | 320,000 | 307,000 | 19: invalid | 2,533 |
| 8, 24 | 288,000 | 288,000 | 1.7 | 61 |

## Second pass: what grew in the soak

heaptrack on a simulated 30 minutes, and on a real aggregator through 1,440 gateway restarts, found
nothing unreachable and three things that grow to a bound.

| Cause | Size | Change |
| --- | --- | --- |
| An in-memory store kept up to 128 unmerged receipts per stream, also for a restarted sender's old stream | 1.8 MB for 60 gateways | Merged every 16. |
| The prefaulted size followed the count of handshakes, not of sessions | Steps of 32 MiB, up to an eighth of a second of `link_rate` | It follows the sessions. |
| A receiver remembers 1,024 old streams per sender | 2 KB of heap per restart, and about 9 KB of RSS | None: it is what detects an old outbox. I take the difference for fragmentation, but did not show it. |

The first soak's 330 restarts at an estimated 13 KB of receipts and 9 KB each would explain 7 of its 11.5 MiB. A
gateway grows as its rings of sent packets and its heap reach their largest sizes.

Runs of 30 minutes, each on its own 8-core machine, none with a violation. The first build is `b2eb959`,
with only the first change; `4998031` has both. RSS is aggregator 0's anonymous memory at minutes 5 and 30.

| Build | Gateways | Links | Messages/s | Valid | RSS, MiB | p99 without faults per 5 minutes, ms |
| --- | --- | --- | --- | --- | --- | --- |
| First | 60 | loopback | 40,000 | yes | 102.9 to 136.3 | 5.0, 4.9, 6.2, 7.3, 7.2, 9.7 |
| First, seed 2 | 60 | loopback | 40,000 | yes | 102.8 to 103.2 | 3.5 to 7.5 |
| First | 60 | loopback | 30,000 | yes | 102.8 to 103.6 | 4.0 to 5.6 |
| First | 60 | emulated | 8,000 | yes | 103.7 to 107.7 | 59.1 to 61.6 |
| First | 60 | emulated | 5,000 | yes | 103.4 to 103.6 | 56.4 to 58.3 |
| First | 600 | loopback | 6,000 | yes | 146.1 to 148.6 | 3.2 to 4.2 |
| First | 600 | emulated | 1,500 | no: load generator 5.2 ms | 145.9 to 148.6 | 58.4 to 60.9 |
| First | 600 | emulated | 800 | yes | 143.7 to 146.6 | 57.5 to 60.5 |
| `4998031` | 60 | loopback | 40,000 | yes | 72.9 to 138.1; 137.0 at minute 10 | 7.7, 6.3, 4.9, 9.1, 10.2, 4.3 |
| `4998031`, seed 3 | 60 | loopback | 40,000 | yes | 104.4 to 138.1; 137.2 at minute 10 | 6.8, 6.0, 5.3, 11.7, 11.3, 12.6 |
| `4998031` | 600 | loopback | 6,000 | no: load generator 11.5 ms | 113.9 to 116.6 | 2.9 to 8.4 |
| `4998031` | 60 | emulated | 8,000 | no: emulator 2.5 ms | 107.0 to 108.6 | 54.5 to 62.1 |

The p99 doubled in two of the four runs at 40,000 messages/s, and I do not know why. 600 gateways
at peak on emulated links need 32 cores, which I did not have for 30 minutes.
