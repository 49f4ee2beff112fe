# Failover by two rules, and bounded control traffic

## Problem

A path's timeout grew with its own delay and each ack postponed it, so a path at 64 kbit/s never timed
out: `brownout` took 25 s. The loss estimate had a gain of 1/4096, so a path with 45% loss kept its
traffic: `lossy-path` had a worst-second p99 of 987 ms. MTU probes and probes after timeouts were
outside every budget, and their loss caused more of them. All figures here are simulated.

## Design

1. **Overdue data moves.** Each packet stores when its ack was expected at sending. The path times out
   at that deadline plus what the best other path needs for the bytes in flight. Without the bytes, two slow
   paths would hand the same flight back and forth.
2. **New data avoids a path** by queue + round trip × (1 + 8p / (1 − p)).
3. **A timeout is not a loss.** A packet is *overdue* until a later one is acked, and only then *lost*.
   What an outage of more than two timeouts lost is not counted. The uplink model, the loss estimate
   and the MTU search now share this one rule, which replaced three heuristics.
4. **MTU probes are earned** by 48 KiB of acked data. A false black hole then costs only smaller packets,
   so it need not be told perfectly from congestion.
5. **One token bucket** serves polls, probes and repeated requests, earliest due first.

| | Before | After |
| --- | --- | --- |
| `brownout`, longest latency, seeds 101 to 110 | 25,302 ms (seed 2) | 319 to 520 |
| `lossy-path`, worst-second p99, seeds 101 to 103 | 987 (seed 1) | 201 to 224 |
| `control-storm` with the link controller, seed 101: p99; drops | 9,807; 55% | 445; 0 |

Of ten more seeds of `brownout`, nine stayed under 535 ms and seed 201 took 754 ms, where the floor is 731.
On real sockets through the emulator, `brownout` (12 s) took at most 373 ms, and the worst second of `lossy-path`
(11 s, time dilation 3) had a p99 of 218 ms. Without dilation that run was invalid on the loaded machine, with 549 ms.

## Each part by itself

p99 in ms of the first version, with one part switched off. `satellite` ran for 15 s, `unreliable-paths` for 10 s.

| | `satellite` | `unreliable-paths` | `high-loss` |
| --- | --- | --- | --- |
| Release 0.1.0 | 873 | 95 | 277 |
| First version | 1,072 | 113 | 312 |
| Without the overdue rule | 1,166 | 116 | 309 |
| Without recent loss | 1,083 | **96** | 302 |
| With fast probes on every failed path | **1,007** | 110 | 299 |
| Any ack makes a path usable | 1,078 | 113 | **297** |
| Without probes of degraded paths | 1,082 | 124 | 306 |
| Without black-hole detection | 1,072 | 5,733 | 302 |
| After the three corrections below | 920 to 980 | 95 | 285 |

- **A run of losses counts twice at most.** A message is hit once by a run, and runs of four had moved
  traffic to a slower path for no gain.
- **Fast probes go to a path that has no substitute as fast.** I had given them only to a session without
  any path, and a low-orbit path then left its traffic on a geostationary one for too long.
- **A late ack does not make a path usable if its packet met a queue.** My first version resumed at any
  ack. The overdue bytes had left the flight but not the queue, so at 300 kbit/s it added 6 s of
  queue. `brownout` at 64 kbit/s passed regardless; a unit test with another rate found it. Waiting always for
  the last overdue packet was too slow where acks are lost.

## Source ports

A new port for the whole uplink would make every healthy session migrate while one receiver is down. A
port in `Route` would reach into the handshake and every comparison of routes. The runtime instead sees
which datagrams ask for a reply, and gives an address that ignores them for 4 s its own socket. The
simulator therefore does not cover it; two tests on real sockets do.

## Small messages

Less than a packet waits until 100 µs after the previous one, and a short `send` skips its poll if the timer
is that near. One-byte messages then travel 330 to a jumbo packet on loopback. On a machine with a load
average of 84 the rate was 426,000/s, with 0.9 µs of CPU per `send`, spread over locks, allocation and
the clock. 3,000,000/s needs calls that send and acknowledge batches; I did not build them.
