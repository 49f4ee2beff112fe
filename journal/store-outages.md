# An outage of the store is no failure of a member

## The problem

At `639a5f2`, a receiver whose ownership checks had failed or hung for 1 s detached every sender that had an alternative. The sender closed the
session and went round the members, with a full handshake for each refusal. All members share the database, so every one refused. With 600 gateways
and 8 members on 6 CPUs, a pause of 1.5 s gave a p99 of 10 s, and an outage of 4.9 s one of 18.7 s.

Only removing the detach gave 3.0 s for the pause, but then a single member that was cut off from the database kept its load for the whole
fault. The receiver cannot tell the two cases apart. The sender can, because it has a session to every member.

## The rule

Each window reports an interval in which the store was working, or was failing. The sender converts it to its own clock, and keeps only what holds
for any delay of the report. A connection moves once another receiver's store has worked for 0.5 s during which its own has failed
(`StoreFailover`). If that receiver has reported an outage too, the time is 2 s.

| Option | Result |
| --- | --- |
| One bit: "my store works" | Rejected by argument. Members notice the start and the end of an outage up to 200 ms apart, so in both intervals one says "failing" and another "working". The planted bug `stale_store_report_counts` does this, and its test fails. |
| Move to the member whose proof arrives first | Rejected by argument. The proofs follow the phase of each member's checks, which is the same for all gateways, so one member would get the whole load. The sender asks only the first healthy receiver in its own order. |
| A fixed time after which a check counts as hung | Rejected by argument. With a database that is always slower than that, no member would ever be a target. The time is 200 ms plus twice the smoothed time of a check. |
| Count failed attaches in the report | Not done. One attach that waits for a lock would empty a healthy member. |
| The same 0.5 s after an outage of all | `MembersThatRecoverAtDifferentTimesKeepTheirConnections` fails: the first member to reconnect gets the others' connections. |

## Refused attaches

A handshake that the store refuses now leaves its session open. The sender holds its next attach back until the report changes, for at most 3 s.
A gateway that starts during an outage therefore makes one handshake for each member.

A standby has no session while the primary works. The sender then sends it a diagnostic attach, whose session brings the report. Several hosts behind
one name cannot have sessions at once, so that attach gets a handshake of its own beside the session, and the session ends only after it has
succeeded. A single address may be a load balancer, so it gets such a handshake too, every 5 to 10 s.

An attach with alternatives was refused after 3 s. It waits for the running transaction and then for its own, so behind a replica that is 2 s late it
was refused although it committed, and the next member repeated the work. The limit now grows by twice the time of the latest transaction.

## Measurements

`database-faults` at its full size, on real sockets with 32 cores, `--emulator-shards 4 --io-threads 1`, alternating. **All six runs are invalid**, and none had a violation.
The host stole 52 to 81 s of CPU time in five of them. In the three new ones the emulator read up to 470 ms late, and in the three old ones the load generator was up to 453 ms late.
The new commit also has the receipt log and other changes. Each cell is the worst-second p99 in ms, and the handshakes.

| Commit | Pause of 1.5 s | Kill of 3 s | Promotion | Most sessions |
| --- | --- | --- | --- | --- |
| `a272d4ff` | 6,952; 4,744 | Overlaps the next; 19,329 | 25,276; 187 | 62 |
| `47b1cf9c` | 6,956; 0 | 12,625; 1,269 | 15,922; 751 | 50 |
| `a272d4ff` | 6,681; 4,779 | Overlaps the next; 17,407 | 21,002; 361 | 57 |
| `47b1cf9c` | 3,681; 1 | 4,911; 47 | 1,403; 42 | 46 |
| `a272d4ff` | 7,302; 4,745 | Overlaps the next; 17,845 | 28,726; 45 | 60 |
| `47b1cf9c` | 3,857; 0 | 7,613; 1,469 | 1,949; 9 | 48 |

The target, the outage plus 1 s without a handshake, was missed. Why the emulator fell behind only with the new commit was not traced. One suspect was found
by reading: from the first member's recovery until its own, each connection polled two members every 50 ms. It now polls only once a report could decide a move.
That change has not been measured at this size.

One valid run of `47b1cf9c` without the emulator (`--direct`, 200 gateways, 2,400 messages/s, a busy host) gave 1,626, 4,047 and 1,446 ms for outages of 1,513, 3,422 and 528 ms,
with 1, 12 and 14 handshakes.

## The connection pool

The pool had one connection for each concurrent caller: up to four for each I/O thread, and 136 for a group of eight during a fault. It now has two for each
kind of transaction. One common limit was rejected, because writes that wait for a paused owner's locks could then take the connection of the
takeover that ends that owner. libpq gives no error code for a refused login, so every refusal counts as a limit of the server while the pool has
another connection. A refused worker makes the pool close all but one.

A limit at the client is not one at the server. Without its synchronous replica, each commit timed out and left its server process waiting: four timeouts left four
sessions. A new connection now terminates those of its predecessors. `PQcancel` was rejected, because it blocks for as long as the server is frozen.
