# A group keeps comparing the connections of removed members

A group attaches every connection that the outbox or the receipt store has for it, also if its member is gone and it has no messages.

## The problem

Only a connection's own attach compares its messages with the store. A group opened a removed member's connection only while that had messages or outcomes.
After a restore of PostgreSQL and a start without one of three members, 18 of 60 lost batches were in no `receipts_lost`. With other names for all members, there was
no report. An unacknowledged report of that connection never came again either.

The mirror case was found by reading: a wiped outbox, or one in memory, does not know its former members at all. It then got no `outbox_behind` for them, and
a resubmission of their batches was not flagged.

## Options

| Option | Result |
| --- | --- |
| Open the connection like any other, for ever | It would change `get_connections`, the indexes of later connections and the statistics, and take a share of `max_size`. Connecting that name again would fail. |
| Attach it once at each start, and then close it | Misses a restore while the sender runs |
| Retire it once another connection has a later receipt, and open it again at a `receipts_lost` | Sound only while the store's history is linear |
| For a wiped outbox, return the highest tag of all the outbox's connections | Flags messages because of unrelated connections, and gives no settled tags |
| **A report-only connection, and the store lists the group's connections** | Chosen |

A report-only connection attaches through the members' sessions, so it needs no handshake. It has no index and no statistics. If the application connects its name, for
example in another group, the new connection takes over its attach state. Reports, acknowledgements and the shared tag ceiling needed no change.

A new unnamed outbox asks for the connections of all unnamed ones, since it may be the successor of any.

## Cost

Each name that a group has ever had keeps one idle connection, and a sender has at most 256 at one receiver. A connection's row gains the group's name.

## A finished change refused keys

The outbox kept a former membership until a start found its connection empty, and applied it to every pending message. After one finished change, a later start with
a backlog refused 13 of 30 keys. The record now has the sequence at which each membership ended.
