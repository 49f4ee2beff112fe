# The cost of a database restart, and of idle ownership checks

## A restart

A restart or a promotion gives the store a new incarnation, which ends every ownership. Each sender attaches again, and compares its outcomes with the
store. That comparison is what finds lost commits.

The first guess was that these attaches make the recovery slow. In the simulator, `database-faults` at its full size had a worst-second p99 of 858 ms for a
promotion of 0.5 s, so 4,800 attaches cost under 0.4 s. A kill of 3 s gave 5,764 ms, and a pause of 1.5 s only 1,536 ms. The difference was the queue:
the receiver had pulled the messages of the whole outage, dropped them with the ownership, and pulled them again over a link that was 56% loaded.

| Option | Result |
| --- | --- |
| Continue the ownership in the new incarnation, after the receiver has compared its own verdicts | Not built. A promoted replica can lack any suffix of the commits, so each connection's rows must still be read and rewritten. The receiver must also wait until the application holds no message, because a lost commit may not have been reported to it yet, and it must prove that the sender has had no other owner. That is a second attach protocol, to save under 0.4 s. |
| Move the queue to the new ownership at the attach | Not built. The sender has not yet checked the reply then, and may move its stream because of it. |
| Keep the payloads, and let them arrive again when the sender transmits (`FencedMessages`) | Chosen. It changes no rule of the attach: a kept message stands only for its own retransmission in the same session. |

With two members, 600 gateways and a kill of 3 s, simulated, the worst-second p99 fell from 5,265 to 3,481 ms. The p99 was normal again 2 s after the database's
return, and 5 s after it before. The gain is limited to what the receiver had admitted, so a backlog at the gateways drains as before.

A kept message that follows a missing one is dropped. Holding it as an incomplete message would not help, because the sender would transmit it anyway.

## Idle checks

Each shard read the row of every connection five times a second, to find contest marks and a new incarnation. That took 0.25 cores of the database for 4,800
idle connections. Only those two findings are urgent: every hand-over has a check or a claim of its own.

| Option | Result |
| --- | --- |
| A counter for each owner, raised by every attach that takes one of its connections | Not built. After a member's death, the attaches at all other members would wait for each other on its counter. |
| A counter for each attaching shard | Not built. In a large fleet some gateway attaches in every interval, so all rows would be read again. Dead shards leave rows behind. |
| One row that changes with each new contest mark | Chosen. Contests are rare, and only they share that lock. |

A check now reads that row and 32 connections in rotation, and all connections after a change of the row or of the incarnation. With 400 idle connections, a shard
reads under 500 rows in 2 s, where the earlier checks asked for 4,000.

The rotation finds what no contest announces: a takeover by the same sender, and a restore that keeps the incarnation. It compares the verdicts of 32 connections
a second, and of all once one has lost a verdict. The report of such a restore can therefore take a second for every 32 idle connections of a shard. A connection
with messages still notices it at its next write.

## Acknowledged reports

Each batch of acknowledgements listed all report rows, which is quadratic after the loss of a store. Only the poll of each second lists them now.
