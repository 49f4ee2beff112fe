# Cold starts and idle cost of large fleets

**Problem.** A cold start of 9,600 connections took 69 s on busy CPUs, against 10 s for half as many. Each periodic task of a member visited every connection,
and its metrics listed the first 1,000 names for ever.

## Handshakes

The logs of 1,200 gateways and 8 members without lanes, on 6 CPUs that other jobs also used, show where the work went:

| Ended attempts | Before | After |
| --- | --- | --- |
| No answer within 0.5 s, then a new handshake | 79,880 | Continued instead |
| Silent for 2 s after an answer | 2,073 | The timeout grows with the observed delays |
| Replaced by a full server after 2 s | 1,428 | The timeout grows with the time that recent handshakes took |
| Messages confirmed within 65 s, of 529 | 4 | 529 |

These are single runs on a machine whose load average went from 50 to 180, so only the kinds of failure carry weight. The second run preceded the slots below.

Each new handshake costs the gateway a key, and the member a signature for a client that has already left. The changes:

- An unanswered handshake outlives its attachment. It has not sent its request yet, so the next attachment gives it a new one. The connection still moves on to another member
  after 0.5 s. Longer timeouts were rejected, because they slow every failover.
- A gateway runs four handshakes at a time. One that is unanswered for 0.2 s gives up its slot, so dead members delay a working one by that much.
- A server does the second step of a source's handshake before that source's next hello, and never drops a handshake that waits for the server itself.
- An attach transaction takes the 256 oldest attaches. Those left out do not expire at 3 s while the queue moves, since the refusal only sent them to the end of another queue.

The changes were not measured one by one. TLS resumption was not built: a cold start has no tickets.

Three runs of `benchmarks/idle_fleet.py` on 32 quiet cores, with outboxes in memory, 50 gateways in each process and no emulated links. The lab marks all of them invalid, because the cold start makes
its load generator late. None had a violation.

| Fleet | Last lane connected, s | Failed attempts | Lost attachments | Steal, s |
| --- | --- | --- | --- | --- |
| 10,000 gateways with 8 lanes, 8 members | 20.2, 16.5, 17.8 | 13,776, 9,387, 11,948 | 47,894, 31,331, 44,718 | 18.8, 4.5, 6.2 |
| 1,200 gateways without lanes, 8 members, 6 CPUs | 45.4, 39.9, 41.3 | 23,839, 16,272, 14,997 | 2,595, 2,087, 2,553 | 0 |

The second row is still far above the 20 s of CPU time that 9,600 handshakes need in all, and that is not traced. Its gateways used 4.6 of the 6 CPUs. The lost attachments include the move of each lane from its seed.
Afterwards, the members of the first row used 0.66 to 0.74 cores in all, and `pullwire fleet` took 0.14 to 0.19 s, but listed only 9,685 to 9,934 gateways at 46 s. The script lost the database's CPU time in those runs,
because it did not yet count backends that had exited. It was 0.17 to 0.22 cores in the second row, during the cold start.

## Periodic tasks

The unit that sleeps is a sender name, because sessions, ownerships and limits all hang on it. A name sleeps after 20 s with only keep-alives, if it holds nothing. It wakes for a packet,
an attach, its timeout, or a condition that concerns all names: a failing store, a contest or restart of the store, a gap between checks, closed memory, a slow member or a suspension.

The ownership lease of a sleeping name is not renewed. The shard keeps one expiry for all of them, and copies it into the records when the name wakes. That is safe because such a name has no
message whose hand-over reads the lease, and because any check that finds a change or a gap wakes all names first. A shared atomic lease was the alternative; it would have changed the hand-over.

Still proportional to the number of sessions: the standing pool's rebalance, the expiry of TCP connections, and a scrape of the metrics. An awake name's idle lanes are visited too.

## Metrics

A fixed list hides exactly the gateway that an operator looks for, and a list that follows the ages changes Prometheus's series at every scrape. So 1,000 names stay listed,
and up to 100 others get series while their messages are at least 5 s old. `PullwireSenderGone` would fire for a gateway that moves to a member which does not list it, so
it is off for a job with unlisted peers.

## The simulator

An outbox preallocates its files, and the fake disk kept two copies of them: 2,500 gateways took 13.7 GB. It now keeps pages, shares them between the two copies, and stores no zeros.
600 gateways then take 0.8 GB. The whole of `national-fleet.toml` still exceeded 30 GB after 20 minutes; the likely cause is that each outbox keeps the bytes that it has written.

Its first 5 s, without the events, took 404 s and 11.7 GB. 99% of the 25,000 gateways had connected every lane after 2.4 s, with 2.0 sessions each. That run failed: the claims of one lane's message were
refused 23 times until the run ended. The first guess was an attach that another member had committed late, so each check now also reads the connections that have a released message.
That guess was wrong: the run failed in the same way afterwards, and no test needs that change. A trace showed that every claim was granted. The simulated ledger refused the row, because its key for
a message under two ids had only 32 random bits of the stream id, which collide among 200,000 streams. With the sender's name in that key, the same run has no violation and a p99 of 240 ms, against a floor of 142.

With the load scaled to the count, one seed each, and before the changes above:

| Gateways | Worst-second p99 at the member's death, ms | At the database's pause, ms |
| --- | --- | --- |
| 600 | 585 | 1,577 |
| 2,500 | 298 | 1,579 |
