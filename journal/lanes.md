# Lanes: placement, sessions and idle cost

A group hashes its keys over a fixed number of lanes, and places the lanes on the members of a list. [lanes.md](../docs/contributors/lanes.md) has the rules.

**Problem.** A fixed group needs a restart of every gateway for a change, and a session from each gateway to each member. Lanes remove both, but a gateway
that uses only a few members loads them unevenly, and eight connections on one session cost more than one.

## Failover

A lane is an ordinary connection whose receivers can be replaced, so both kinds of group share all failover code. Four things differ.

- **Who searches while no member answers.** The first design let lane 0 rotate through the members while the others waited. After an outage of the uplink, all
  gateways would then be at the same position of their rotations, possibly at the seeds. Now each lane keeps trying its preferred member, as a fixed group's
  connection does, and the standby session rotates. The first design was not built.
- **A failing store.** A connection probes every receiver that it has no session to. With 25,000 gateways, a pause of the database would start as many handshakes
  every 125 ms. Only lane 0 now probes, and it waits 5 s if the standby reports the same failure. `LanesFindTheOnlyMemberThatReachesTheDatabase` shows the price.
- **Leaving a draining member.** The lane asks each better candidate. At first every refusal doubled the backoff, and one of 2,000 random worlds, with three bad entries,
  had a lane at a draining member after 10 minutes. Only a whole round backs off now.
- **An unlisted member.** At first it was a candidate only of the lanes that it had. After a restore of the database with an older list, two lanes of a gateway
  kept trying their dead preferred member for 13.5 s on real sockets, while the other six delivered there. With an empty list and dead seeds, that wait had no end.
  The group also gave up its store when all other candidates had another. Such a member is now a last candidate of all lanes, for as long as one of them uses it.
  Keeping it for as long as it has a session was not built, because the standby session would then keep a removed member for ever.

## Placement

The table has the busiest link in percent, for 600 senders with Zipf 0.6 rates at a mean load of 75% and 8 members, from 200 random trials. It gives the median with all
members, and the median and the 97th percentile after one has failed. "Moved" is the load that a removal moves, relative to the minimum.

| Slots choose | Slot, of a link | Equal weights | Sessions | Moved | Weights 1 and 2 |
| --- | --- | --- | --- | --- | --- |
| Independently | 0.25% | 82, 93, 101 | 3.5 | 1.0 | 83, 89, 96 |
| Independently | 0.5% | 83, 94, 102 | 2.5 | 1.0 | 83, 89, 98 |
| **Among the members below their share** | **0.25%** | 78, 90, 93 | 4.5 | 2.3 | 79, 86, 92 |
| Among the members below their share | 0.5% | 80, 92, 98 | 2.8 | 1.8 | 82, 88, 95 |
| Among the members below their share | 1% | 83, 94, 103 | 2.2 | 1.5 | 84, 90, 99 |
| In proportion to what a member lacks of its share | 0.25% | 78, 90, 94 | 4.5 | 2.0 | 94, 102, 106 |

Headers add 5%, so only the chosen row stays below the link's rate after a failure. It moves more lanes at a change, each by a drain.

**The slot's rate** was a constant 2.5 MB/s, which is 0.25% of the peak's links. On the links of 400 Mbit/s of `group-failover.toml`, nearly all gateways would have a width of 1.
It now follows the link estimate that each member reports anyway. That also bounds the sessions by the group's capacity instead of the number of gateways.

**The first window.** With a window of 10 s from the start, independent slots, a constant slot rate and a delay of 1 to 2 s before a move, the first four seconds of the simulated
`fleet-failover.toml` had a p99 of 745, 607, 1,107 and 800 ms. A restarted fleet would see the same. With all four changes they had 135, 74, 111 and 110 ms, and a fixed group 100, 76, 124 and 72 ms. The four were
not simulated one by one, since a run takes 5 minutes. Moving lanes by load, beyond the existing rule for slow members, was not needed.

Storing the width in the outbox would not help a new outbox or one in memory. A short window at all times would widen a sender at every burst.

**A new preferred member** was at first subject to the rule for a return, which refuses a primary with a longer wait. An uneven start causes such waits, so it kept itself.
Without that check, the worst second of `group-failover.toml`, simulated for 7 s at 86% load, fell from 643, 2,371 and 808 ms to 433, 618 and 593 ms in three seeds. A fixed group had 184 ms
in the first seed. Slots of 1/800 of a link gave 378, 654 and 469 ms, with 7.4 sessions for each gateway instead of 6.0, and were not kept.

## Results

All of these runs precede that last change.

| Scenario | Worst-second p99 |
| --- | --- |
| `fleet-failover.toml` with 8 lanes, simulated, seeds 1 to 5 | 112, 129, 317, 127 and 131 ms |
| `group-failover.toml`, simulated, first 16 s | 231 ms with lanes, and 251 ms as a fixed group |
| `elastic-group.toml`, simulated | 144 ms |
| `elastic-group.toml`, real sockets on 32 cores | 211 ms with 34 s of steal. Invalid: 7,920 ms with 176 s of steal, and a run with 845 s that did not drain, with 127,456 violations whose kinds were not recorded. |
| `group-failover.toml` with 8 lanes, real sockets on 32 cores | All invalid: 24,941 ms with 22 s of steal, 26,642 ms with 49 s, and a run with 658 s that did not drain, with 46,938 violations whose kinds were not recorded. |

In the two finished real runs of `group-failover.toml`, the median stayed below 80 ms while some messages waited from the start until the load ended. Heavy gateways whose
moves were refused would explain that. It has not been confirmed, and the real runs have not been repeated.

## Idle lanes

Eight lanes on one session sent as many packets as one connection, but every wake-up visited eight connections, and every status and window frame was written eight times.
A group without messages also made every poll a full one. An idle lane now sleeps at both ends, and wakes at its next message or at a full poll, at most every 100 ms.

| 60 gateways, 4 members | 8 lanes before | 8 lanes | 1 lane | Fixed group |
| --- | --- | --- | --- | --- |
| Gateway CPU per message, real sockets, 800 messages/s, two runs | 719, 707 µs | 651, 630 µs | 595, 583 µs | 645, 650 µs |
| Packets from the members, simulated, 1,600 messages/s | 29,952 | 29,933 | 28,364 | |
| Their bytes | 6.13 MB | 5.48 MB | 4.51 MB | |

The real runs shared a loaded host, and were invalid for their latencies. In the simulation, a few gateways had widened.

**Failed.** Sampling the waits only in full polls delayed the first sample by up to 100 ms, and `MemberWithADegradedLinkLosesItsLoadAndGetsItBack` then had a 90th percentile of 611 ms instead of under 200.

**Not solved.** Each lane still has its own attach and its own rows, so a start or a failover costs the store eight attaches. Attaching an idle lane only at its next
message would add a round trip and a transaction to that message, and the comparison of a restored outbox needs every lane at the start. Hashing keys over fewer lanes at a low load breaks rule L1.
