# TCP as a path

A branch whose firewall blocks UDP could not connect. The aims, on `peak` with a tenth of the gateways blocked: they connect within 1 s,
their p99 is at most 1.2 times that of `tcp-striped`, and the others' p99 rises by at most 5%. **The second aim is missed.**

## Design

TCP carries the same datagrams, each after its length, so credit, keys, outcomes and failover have no second implementation.

| Question | Choice | Rejected, by reasoning only |
| --- | --- | --- |
| The interface | `Datapath`: one virtual call per batch. A shard without TCP connections reads one atomic flag. Only TCP paths ask for a `SendState`. | A call per datagram. |
| When a route has a TCP path | While its UDP path has failed for 1 s, drops full packets, or may be throttled. | Always: 1,450 idle connections per aggregator on `peak`. |
| A throttle | A trial of 2 s after 2 s of backlog. TCP stays if it carries twice the UDP estimate. | Heavy loss as the signal, which misses a shaper. |
| Congestion control | The kernel's: BBR where allowed. Credit is spent only while the socket is writable under a `TCP_NOTSENT_LOWAT` of 32 KiB. | The uplink model on top, whose rate samples a repaired loss would turn into bursts. |
| Who reads a connection | The shard that answers through it. | One thread for all, with a second copy. |
| Who accepts | A thread of its own. | Shard 0, which a flood of connections would slow down. |
| Authentication of a connection | A session has answered through it, so the core needs no new output. Each path holds one connection. | TLS per connection: another handshake and a second encryption. |
| The segment size | One datagram of 1,200 bytes. 536 after a connection has stalled in its first 64 KiB. | The kernel's discovery, which needs ICMP or a sysctl. |
| A TCP port in use | A warning. The command binds its metrics first, and port 0 looks for a port that is free in both transports. | Binding again later, which would take the port from a server that restarts. |

- A new TCP path counts as down until it answers. Otherwise it would hide a session's silence, and delay the move to a standby.
- Beside a TCP path, a new UDP path must carry a probe of 1,200 bytes first. Small probes alone would end the TCP path of a tunnel with a small MTU.

## Figures

Real sockets, 32 cores of an AMD EPYC, accf8e5. `scenarios/extra/blocked-udp.toml` with `duration_s=17`, seeds 41, 42 and 43. All 12 runs were valid,
without a violation. The blocked gateways send 8.7% of the messages. Times are in ms.

| Run | Slowest connect | p99 of the 60 gateways | p99 of the others |
| --- | --- | --- | --- |
| Without the block | 166, 211, 228 | 61.1, 62.1, 62.4 | 61.6, 62.1, 60.2 |
| `tcp-striped` | 399, 380, 373 | 62.6, 62.2, 64.0 | 66.0, 64.4, 62.4 |
| Blocked | 477, 452, 418 | 96.4, 96.4, 91.5 | 62.7, 64.6, 60.0 |
| Blocked, with the longer timeout and the restarts below | 418, 433, 449 | 90.3, 89.2, 91.7 | 62.1, 62.4, 62.6 |

That is 1.43 to 1.55 times `tcp-striped`, and -0.2 to +4.0% for the others.

Only the 60 blocked gateways, at 3,600 messages/s on 8 cores, one run each:

| Change | p99 | p99.9 | Wire bytes per payload byte |
| --- | --- | --- | --- |
| None (two runs) | 87.4, 94.2 | 244, 274 | 1.150, 1.153 |
| Timeouts 1.5 round trips longer (**kept**) | 86.1 | 246 | 1.101 |
| BBR restarted each second while nothing waits | 81.4 | 220 | 1.149 |
| Both (an invalid run) | 78.6 | 171 | 1.101 |
| Restarts, and 0.5 round trips (an invalid run) | 81.7 | 184 | 1.119 |
| Restarts, and 3 round trips | 79.2 | 162 | 1.100 |
| Both, but restarts only below half of the peak rate | 80.2 | 172 | 1.102 |
| Both, and the pacing rate alone as the path's rate | 82.3 | 175 | 1.102 |
| `tcp-striped` | 58.6 | 133 | 1.046 |

With UDP's timeout, data was sent again while the kernel was repairing it. The guess that BBR's collapsed estimate explains the gap was wrong:
restarts gain about 7%, which does not justify defeating the kernel's controller.

Not tried: `tcp-striped` waits for no grant, is told each path's rate, and sends its acks on two paths. Here a lost reply blocks the later ones, there is no tail repair,
and the scheduler sees no loss on a TCP path. Replies on two paths, and a loss rate from `TCP_INFO`, would come first.

Not measured: the cost of the interface on UDP, and that of a trial to other traffic on a slow line.
