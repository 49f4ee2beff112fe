# The header and the handshake of wire version 4

**Header: 11 to 12 bytes.** A server id needs room. One byte is enough for the receivers behind one
address, and keeps a full data packet at 50 bytes of overhead; two would not. The id is opaque to the
sender, so a later receiver can divide its 6 bytes differently with no new version. The key phase gave
up one of its 4 bits (three generations are live at once), which left one for the unscheduled mark and
two to grease. They are a hash of the packet number, because the core has no cheap random source.

**Reset tokens** cover the receiver's own server id, not only the one in the packet. Otherwise a sibling
with the same certificate would answer a forged packet with the valid token of a live session.

**Credit.** Each end added its own IP header size to a packet. Behind a relay from IPv4 to IPv6 the
receiver charged 20 bytes more than the sender spent, and ended every session. Both now add 28. IPv6
packets are undercounted by 1.3%, which is less than the Ethernet framing that nobody counts.

**The first address to answer decided.** Options:

| Option | Why not |
| --- | --- |
| A whole handshake with each address at once | Two receivers would accept one request. A dual-stack receiver would do twice the TLS work in a restart storm |
| Fail, and let the sender skip that address next time | Reports a refusal although a healthy address exists, and `pullwire send` exits on the first refusal |
| One attempt at a time, falling over inside the handshake, with a head start for better addresses later | Chosen |

With two bad addresses at 1 and 2 ms and a healthy one at 50 ms, the first handshake takes under 110 ms
and the next 100 ms, with no packet to the bad ones (simulated; `tests/handshake/address_test.cpp`). A backoff
until a fixed time was my first plan. It fails when the sender's own backoff is longer: the bad address
is then eligible at every attempt, and wins again. The delay is therefore relative to the silence of the
better addresses, and is counted across handshakes, which last only 0.5 s when standbys rotate.

**427 MB a day to a silent receiver.** Probes did shrink after 10 s, and a test showed it. But the sender
replaced its handshake every 5 s, so no handshake got that old. The silence now lives in the factory.
Small probes every 300 ms would still be 30 MB a day on each IPv6 route, so after 2 minutes all routes
share one probe per 600 ms. Six routes with restarts every 5 s: 10.7 MB in a simulated day, IPv6 headers
included. The price: after an outage of over 2 minutes, a receiver's return is noticed in up to 0.9 s
(times the number of routes, if only one works) instead of 0.3 s. The fleet benchmark, whose outage is
short, gives the same figures as before.

**The last acknowledgement** was queued by the poll after the reply, and the sender took the result and
destroyed the handshake before that poll. The test polled first. The result now appears only in the poll.

**DNS.** One worker resolved all names in turn. Each name now has its own detached thread while it needs
a lookup, so `close` does not wait for the resolver either.

**Safeguards without a test.** Each of these was removed in turn, and a test failed each time: a path's amplification
limit, the challenge token, the ban on migration by an old packet, the replay window's lower bound, the refusal of
wildcards and of common names, expiry at a reload, the source check of a trimmed packet, the sender's response to a
trim report, and the reset token.
