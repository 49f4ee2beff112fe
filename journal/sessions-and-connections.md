# Sessions apart from connections

**Problem.** A session held one send queue and one reassembly, so a connection could move only through a handshake, and no frame could be added without
upgrading both ends. A group needs a takeover over a session that is already open.

## Naming the connection of a data frame

| Option | Cost | Verdict |
| --- | --- | --- |
| An id in each data frame | 1 byte and a flag per frame, so most for small messages; the send queue must know its id | No |
| A frame that selects the connection for the rest of the packet | 3 bytes per packet, none for connection 0 | Chosen |

A sent packet records one connection and one interval, so the sender gives the connections one packet each in turn. The wire does not need that.
Spend and data frames keep no length: they are in every packet. An outcome run has its own length, because a reply will be appended to it.
The verdict 0 is `forgotten`, so that a missing or unknown verdict can never read as `delivered`.

Appended fields cannot be greased in production, since a later version would read the grease as its field. Frame types, flags and parameter types are;
appended fields and enum values have unit tests only.

## Detach without timers

The receiver never retransmits. It names each connection that it holds in every control packet, and the sender answers an id that it does not know with a
detach. That also cleans up after an attach that was abandoned and then accepted. One consequence was easy to miss: a session now outlives a connection, so
the lease between two stores may be extended only by a status that names the connection. Otherwise a lost detach would keep it alive.

## Attach by frames

Stop-and-wait with 900-byte fragments. A window would shorten the rare large request (1,024 streams take about 30 round trips), but attach frames spend no
credit, and 600 senders that fail over at once must not be able to fill the link. A usual request fits one fragment.

The first plan raised the handshake's payload bound from 192 to 512 KiB, for 65,537 confirmed ranges. That bound also limits what a peer can make a receiver
buffer during a handshake, so it stayed. A request lists the first 8,192 ranges, and the receiver repeats the outcomes of the others.

## When a connection leaves a silent receiver

Simulated: three members on one database, paths of 20 and 40 ms, one member killed under load; and outages of both uplinks of 50 to 350 ms in 20 ms steps,
which should move nothing. The tests are in `tests/sim/session_test.cpp`.

| Rule | Worst latency after the kill | Moves in 16 outages |
| --- | --- | --- |
| Three timeouts on every path, and another member answers a poll | Under 400 ms | 9 |
| The same, then one more unanswered poll of the silent member | 418 ms | 0 |
| One timeout on every path, then those two steps, and at least 80 ms | 253 ms | 0 |
| A timeout on the best path, a poll of all paths at once, then those two steps | Under 300 ms | 0 |

The wrong guess was that another member's answer proves the uplinks innocent. At the end of an outage the sessions recover one after the other, and the
first makes the others look dead. Once the last poll guards against that, the three timeouts add only delay. The 80 ms is for short paths, where a receiver
that waits for a CPU is silent for hundreds of round trips; it was chosen, not measured.

The last rule came from `group-failover.toml`, scaled to 120 gateways, 400 messages/s per member and 14 s (simulated). Its gateways have up to three paths,
which timed out one after the other, and the last poll then waited three round trips of the cellular one.

| Rule | Worst-second p99, seeds 1 to 3 | Reconnects; 480 are needed |
| --- | --- | --- |
| One timeout on every path | 434, 416, 401 ms | 479, 480, 479 |
| A timeout on the best path | 222, 235, 214 ms | 479, 479, 480 |

## When a connection leaves a slow receiver

The age of the oldest message is the obvious signal and the wrong one: it is high for a backlog on a slow uplink, and for one unordered message that the
application holds. The wait is therefore measured from a message's last ack, or from the refusal of its admission, to the outcome of that or any later message.
Only the receiver knows that a wait is a pause or a retry, so its window says so. A slow link is not detected.

A primary that has lost its connections has no messages, and so cannot show whether it is still slow. A return is simply tried after 8 to 16 s, and each
one that fails delays the connection's messages by about a second and doubles that time, up to a minute.

## Addresses

A table at the sender that left out an address after a refusal was written and deleted again (commit "Leave the choice of a handshake's address to the
handshake"): only the handshake knows which address has answered, and it can fall over to another without reporting an error.

## The session clock

The receiver started it when the handshake arrived, and the sender when the reply did. Once an attach could wait a second for the store, the lease estimator,
which allows only for a lost reply, took the difference for network delay, and every message was flagged for about eight times the wait. An independent audit
found it. The clock now starts with the reply.
