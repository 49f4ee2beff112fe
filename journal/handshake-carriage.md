# Carrying TLS over datagrams

**Problem.** After an aggregator restarts, 99% of 600 gateways must be back within 1 s, under loss,
with a first path that may be dead. The same code must work at 1 s RTT and 1 Mbit/s, and must stay
bounded under a flood. OpenSSL 3.0 has neither QUIC nor DTLS 1.3, and DTLS 1.2 takes an extra round
trip and sends the client's certificate in cleartext. So TLS 1.3 runs over memory BIOs, on a small
reliable stream of our own.

**Only the client has a timer.** The server answers and never retransmits by itself. It therefore
needs no RTT estimate, never sends to an address that has gone quiet, and the amplification limit is
one counter per route. The cost is that a lost reply waits for the client's probe.

**The probe interval is capped at 300 ms.** With exponential backoff, the time to notice a restart
grows with the outage. `pullwire-microbenchmarks --benchmark_filter=reconnect_fleet` (600 senders,
two uplinks, 80 ms RTT, virtual time, no CPU time):

| Loss | p50 | p99 | max |
| --- | --- | --- | --- |
| 0% | 230 ms | 405 | 415 |
| 1% | 245 | 509 | 558 |
| 5% | 298 | 585 | 765 |
| 10% | 319 | 791 | 951 |

A padded hello every 270 ms is 380 MB a day per route, too much for a metered uplink. After 10 s
the probe shrinks to 45 bytes (14 MB a day); the server answers with a retry, which costs one RTT.

**Every route at once.** Trying routes in turn would add a timeout per dead route. Hellos go out on
all of them, and the first answer wins, which also picks the lowest RTT. Because two addresses may
lead to two hosts, the server draws a `state_id` and the client keeps to the first that it sees.
The same field lets a restarted server say "reset" at once, instead of costing a 2 s timeout.

**Fair shares instead of a per-address cap.** A cap would stop a flood from one address, but also
hundreds of gateways behind one NAT. Here any source may take all slots while they are free, and
gives them up to smaller sources when they are not. A retry costs 2 µs against about 800 µs for a
handshake.

**Wrong guess: that handshakes scale with threads.** Both ends in one process
(`--benchmark_filter=complete_handshake`), µs of wall time per handshake, three runs:

| Threads | 1 | 2 | 4 | 8 |
| --- | --- | --- | --- | --- |
| | 1,322 to 2,040 | 985 to 1,153 | 596 to 789 | 558 to 639 |

The threads share only OpenSSL 3.0's library context, so its locks are the likely cause (not
profiled). More than four handshake threads gain nothing. Four give a receiver about 3,000
handshakes/s, which is enough for 10,000 gateways in 10 s, so it was left.

**Checking open sessions after a reload.** A full verification takes 550 µs, mostly to decode the
certificates: 5.5 s of I/O-thread time for 10,000 sessions at each reload. Keeping decoded
certificates would cost memory instead. The session keeps the DER chain, its serial numbers and its
expiry. If the same anchor is still trusted and no serial number is on any list, the answer is
"trusted" in 69 ns; in every other case OpenSSL decides.
