# The traffic of an idle or refused gateway

**Problem.** Branches pay for cellular links by the byte. Each path of each session sent a keep-alive every 2.5 to 5 s, at about 200 bytes
with its reply: 135 MB a month for each, and 3 GB for a group of eight with a backup. A refused gateway repeated its handshake every 1.6 to 3.2 s over
every uplink, which was 2.3 GB on the backup. The targets are 300 MB in all and 50 MB on a backup, for any group and without settings.

## Keep-alives

| Option | Result |
| --- | --- |
| A longer constant interval | Not built. The cost still grows with the group, and a single session would notice failures later for no gain. |
| Closing idle sessions | Not built. The next message would wait for a handshake, which also costs 20 keep-alives. |
| One-byte NAT keep-alives, as in IPsec | Not built. They keep a binding, but the sender learns nothing from them, and a lost binding costs the next message nothing. |
| **A byte budget for the sender, divided by weight** | Chosen. |

Each path is charged with the bytes that it has really carried while idle, and its next interval is the time in which its share repays them. An estimate
would have missed the statuses of many lanes, retransmissions, IPv6, and the path validation after a NAT has forgotten a binding. The path that the next message
takes has the weight 8, so one session with lanes keeps its 5 s beside a standby session. The status announces the interval, and the receiver adds it to its timeouts.

Simulated for the hardest case, with two primary uplinks and a backup, IPv6, 2% loss each way and no lanes. The figures are MB in 30 days, from eight periods of
10 minutes of one seed. The backup's part was 36 to 43 MB.

| Members | Mean | Range |
| --- | --- | --- |
| 1 | 236 | 224 to 247 |
| 8 | 263 | 237 to 295 |
| 32 | 297 | 247 to 388 |

With 8 lanes, 32 members, a primary uplink and a backup, and no loss, it is 231 MB, of which 41 MB on the backup.

A lost keep-alive costs about 2 KB, because it makes the sender probe all paths. That is what brings the last row to the limit.

What went wrong on the way:

- With a budget of 280 MB, the lossy case with eight members used 318 MB. The retransmissions after a loss are urgent, and the bucket forgets what exceeds its
  bound. With 259 MB and the fleet reports, 32 members used up to 356 MB over ten minutes. The budget is now 233 MB.
- The packets after an attach were charged, so the first interval was 73 s with eight members, which loses NAT bindings. The first second of a session is
  free now, and the main path repays a burst over several intervals of at most 25 s.
- The probes of a dead primary uplink counted as the session's silence. The backup's keep-alive had always ended that silence within 5 s, and no longer did,
  so connections left members that worked. Only packets on usable paths count now.
- A dead UDP path with the weight 1, and the debt of its first retransmissions, kept an idle session on TCP for too long. It has the weight 2, and repays slowly.
- Each burst of other gateways cost an idle one a withdrawal and a new offer of conditional credit. A session without data for 20 s now gets the offer only with
  the reply to a keep-alive.

**Cost.** In a group without lanes, a session notices a dead member after up to 25 s with eight members, instead of 5 s. A message in that time takes the ordinary
failover. A dead uplink is noticed by the first session that probes it, which tells the others. A message that comes before that took 152 ms, and otherwise 61 ms,
with round trips of 20 and 60 ms.

## Handshakes

The first fix omitted the backups for 1 s after a refusal. It missed a backup that is faster than the primary uplink, an unreachable receiver, and the sessions
that a gateway opens while the store is down. There are three rules now:

1. A backup joins a handshake like a TCP route, after the others have stalled.
2. After a failure, an attempt needs a pause of 1% of the failure's length, or a turn in the budget. A fixed long backoff was rejected: five minutes without the
   database would have cost every gateway up to a minute more. The pause alone would grow without bound, and the budget alone would slow short failures.
3. A session without connections does not probe its backups in its first 10 s.

On an unused backup, that pause is a sixteenth, and applies only while messages wait. At first only those of the handshake's own connections counted. A lane that waited
for the attach of lane 0, or for the standby session, was then held to the idle budget: over 60 s in fault seed 731471. Now the messages of every detached connection count.

Simulated with the budget of 259 MB and without lanes, MB in 30 days, at the rate of the stated period (`BackupUplinkTest`, `LongFailureTest`):

| Failure | Backup, from 30 s to 5.5 min | All uplinks, from 20 to 25 min | All uplinks, in the fourth hour |
| --- | --- | --- | --- |
| One receiver refuses | 0 | 575 | 251 |
| One receiver is unreachable | 15 | 82 | |
| Four members cannot reach their store | 34 | 9,268 | |

The last row is not bounded: its sessions stay open and repeat their attaches, so that the end of the outage is noticed at once.

## Two ways to waste the turns

Two of 100,000 fault seeds failed at `541d74d`. In both, an idle sender had only a backup uplink, where a whole handshake costs a turn of about 165 s.

- **Seed 930094093: a turn began 0.1 s before its attempt's timeout,** on a path with a round trip of 0.6 s. The receiver answered, the connection had gone on to its standby, and the answer's bytes
  postponed the next turn beyond the end of the run. A late answer now refunds the turn, once. Exempting a sender that has no other uplink would have passed the seed too, but not one whose other uplink is cut.
- **Seed 930028794: the queue was not fair.** A lane at a draining member asks the better candidates in order, once in up to 64 s. A client left the queue after 4 s without a request, so the
  two wrong entries at the top of the ranking got every turn, and the working third got none. On a backup, a client now keeps its position for 2 minutes. Keeping it for the length of the latest turn was tried first,
  and passed the seed, but the turn after an unanswered probe is shorter than a round. On other uplinks the pause of 1% needs no turn, so nothing starves there.
