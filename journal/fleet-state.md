# The member list and the reports of gateways

A shared store has one row with the member lists of all groups, and one row with the latest report of each outbox. A receiver joins a group only if its options name it.

## The problem

Adding an aggregator meant restarting every gateway, and only a gateway's current member knew its backlog, for as long as its session lasted. Both needed a place in the
store that costs nothing per connection and nothing in a commit.

## Where the lists are

| Option | Why not |
| --- | --- |
| A SQL table | SQLite, the simulator and each user's own store would need it too. A row of `pullwire_rows` needs no code in any of them. |
| One row for each group | Senders choose the group names, so a watcher would read one row for each name that its senders use. |
| **One row for all groups** | Chosen. The watcher adds its key to the statement that already reads the contest row. |

An attach that asks for the list reads the row first, in a statement of its own. What matters is that the read begins after the request has arrived, and that needs no common transaction.
That read and the watcher's can overtake each other, and versions cannot order them, because a restore lowers versions. So the cache ignores a read that began before its latest change.

## How a list reaches a gateway

A list of 64 members with 8 addresses has over 12 KB. The attach has a digest, and the reply has the list only if the digests differ.

| Option for later changes | Why not |
| --- | --- |
| Detach, so that the next reply has it | Each edit would interrupt lane 0 of every gateway, and cost an attach transaction each. |
| A digest in each window, and a diagnostic attach to fetch the list | A store request for each gateway, and bytes in every window. |
| A digest in each window, and a request frame | A busy session has many windows in flight. Each would cause a request, and each request a fragment. |
| **The receiver sends one fragment at a time** | Chosen. It is the receiver's only retransmission timer, and runs only during a transfer. |

The first draft named a transfer by its digest. A delayed fragment of an earlier one-fragment list would then replace the later list for good, so transfers have numbers.

## Who joins, and with which address

Joining a default group would be convenient, and wrong: two programs on one database may apply different kinds of messages, and release 0.2.0 allowed that. Their gateways would
send lanes to each other's consumers, and no check could notice. So the default joins nothing.

For a wildcard listener, the candidates were the host name, the certificate's name and the interfaces' addresses. Each is a guess that fails silently, as a member that gets no lanes, so the
opening is refused instead. "Join only if absent" alone would keep a stale address after a restart on a new one. Always replacing it would undo the address that an operator has set for a NAT.
The row therefore records which members have added themselves, and only those replace their addresses.

A member does not add itself again while it runs, because it cannot tell a restore from `pullwire group remove`.

## When a member carries nothing

The number of a shard's ownerships was the first choice, and is wrong: a receiver keeps the ownership of an offline gateway for 24 hours, so a drain would never end. Members report their attached connections.
`drained` is not inferred from the age of a report, which would depend on two clocks.

An independent check found three ways in which a member that carried messages was `drained`: it had never reported, a second receiver with its certificate overwrote its rows,
and the rows of an earlier start with a clock that was ahead hid the current ones. `drained` now needs a report, each start has its own rows, and the reader adds them all.
A receiver deletes those of another start once they are 30 s from its own clock, so a killed receiver's connections count for up to 40 s too long.
Requiring a row of every shard was tried and dropped, because a shard without sessions does not read the list, and so never reports for a member that has not joined.

## Reports

| Option | Why not |
| --- | --- |
| Each owner stores the backlog of its connections, which the statuses already have | 90,000 rows for 10,000 gateways with lanes. A lane that is not attached, which is the interesting one, has no owner. |
| The gateway reports its outbox to every member | Up to 8 writes of one row, which wait for each other. |
| The member keeps the last contact, and writes on a timer | State and a timer for each connection. |
| **The gateway reports once for each store, and the member stores what arrives** | Chosen. The member has only a queue. |

Reports carry ages, so a gateway's clock does not matter. Two members' writes of one row are ordered by their own clocks. A report number would not do, because a reverted gateway repeats its numbers.
A stored time in the writer's future is replaced, so a member with a wrong clock blocks nothing. One that is over 150 s in the reader's future counts as offline.

A report first covered only the open connections that had attached to the store, or belonged to such a group. A backlog for a receiver that had never answered, or for a name that the application did not
open again, was then shown as 0. A connection without a store id now counts for every store, which can overstate a backlog but never hides one.

A report is not acknowledged. An outbox counts as offline after 150 s, in which four reports may be lost. If the report of a close is lost, the previous one stands.

An unnamed outbox in memory has a new id at each start. One shared row for all of them would let two concurrent programs overwrite each other, so each has its own, and a later one replaces it once it is offline.

## Figures

PostgreSQL 15 on a tmpfs, on a 32-core host with a load average of 50 to 100. One run each; CPU is that of all server processes.

| Measurement | Result |
| --- | --- |
| `pullwire-fleet-benchmark DATABASE 8 10000 92`: the reports of 10,000 idle gateways, from 8 members with 4 I/O threads | 0.07 cores in each of three periods of 30 s; 118 KB/s of WAL |
| `pullwire fleet` on those 10,000 rows, three runs | 0.16 to 0.18 s; 0.21 to 0.23 s with `--json` |
| 1,000 idle gateways with 8 lanes on loopback, 8 members with 4 I/O threads, all work of the database | 0.16 cores |

The ownership checks read a fixed number of rows, so the sum of the two, 0.23 cores, is an estimate for 10,000 real gateways.
