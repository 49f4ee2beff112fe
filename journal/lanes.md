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

The next section explains the long waits of the real runs. Two later runs that did not drain had [only `no_outcome`](bugs/undrained-runs-with-lanes.md).

## The tail of heavy gateways

The events of real runs showed two causes. The first is fixed, and the second is not.

1. **All connections moved to the one fast member.** After a backlog, a restarted member reports no wait. Every gateway moved all eight lanes there within a second, and the backoff and the
   old peaks of the other members kept them there for 10 s or more. Fixed groups did the same. An uneven start had a similar effect: all gateways left the overloaded member, which then stayed nearly idle.
2. **The widening costs throughput.** While 600 gateways open about 3,000 sessions and move 4,000 lanes, the members' ingress on real sockets falls by a quarter to a half for one or two seconds, and further on a host that steals CPU time.
   Whether the link controller or the store causes that was not traced. The backlog falls on the heaviest gateways, and hardly shrinks once a member is killed at 8 s.

### Rules for moves

The simulated group has 8 members with links of 44 Mbit/s, 48 gateways with Zipf 0.8 rates, and a load of 75%. The figures are the worst-second p99 after 4 s, in s, for seeds 1 and 2.
Each row includes the rules above it.

| Rules | Links at 25 Mbit/s for the first 3 s | Two links at 28 Mbit/s | Links at 15 Mbit/s for 5 s, and a member restarts |
| --- | --- | --- | --- |
| None, fixed group | 2.5, 2.5 | 1.0, 3.0 | 20.8, 20.2 |
| None, lanes | 6.4, 11.2 | 2.2, 1.8 | 20.8, 19.8 |
| A new preferred member comes first, and the own wait counts for a return | 4.4, not run | 5.4, not run | Not run |
| A slow standby limits the backoff to 2 s | 2.5, 4.2 | 1.3, 3.3 | Not run |
| No move after a short wait in the first 5 s | 2.5, 3.0 | 1.4, 1.7 | Not run |
| **A member takes one slot of a sender at a time** | 2.4, 2.6 | 1.8, 2.5 | 13.3, 12.8 |
| The same, fixed group | 2.6, 2.4 | 2.5, 1.8 | 12.6, 12.0 |

The median of the last column fell from over 4 s to about 70 ms. The middle column shows no gain. Two first versions kept a connection at a hung member, which `SlowMemberTest` caught:
one shortened the backoff there too, and one compared the time since a move with a wait that kept growing.

### Pacing the widening

These are the worst-second p99s of `group-failover.toml`, in ms. The real runs had 32 cores, 4 emulator shards and one I/O thread. The first three rows have those two first versions.

| The first window counts after | Real sockets; stolen CPU seconds | Simulated at 86% load, seed 2 |
| --- | --- | --- |
| **500 kB** | 1,098; 1 | 790 |
| 500 kB for each new slot | 777; 27 | 1,203 |
| 1.5 MB for each new slot | 8,576; 1 | Not run |
| A slot's bytes of 10 s, at most 1.25 MB | 1,851, 7,701 and 13,911; 3 to 4. All invalid, by a generator lateness of 5.5 to 6.3 ms. | 1,308 |
| Fixed group | 761, 773, 659 and 594; 1 to 6 | Not run |

The threshold of 1.25 MB was a guess between the first two rows, and did worse than both: most gateways then widen together, in the third and fourth second. It was withdrawn. With it, the simulated
`fleet-failover.toml` has 150 ms for seed 1, and 379 ms for seed 3. Neither kind of group meets the target of 300 ms in `group-failover.toml`.

`elastic-group.toml` had 159, 166 and 157 ms in three valid runs. In its fifth second a new member carried more than the mean load, and a drained one carried none.
With the second and third rows, it had 156 and 684 ms.

Six earlier runs of `group-failover.toml` were invalid, with 152 to 474 s of steal. Without the rules for moves, lanes had 42.3 and 23.9 s, and a fixed group 35.0 s. With all but the last rule,
or the last two, lanes had 42.1, 43.4 and 56.2 s. None of these 21 real runs had a violation, so the kinds of the earlier ones remain unknown.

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

## The build with all of these changes

`541d74d` alternated with `639a5f2` on 32 quiet cores, with state on a tmpfs. All runs were valid, and none had a violation. Times are in ms.

| Run | p50 | p99 | Worst second |
| --- | --- | --- | --- |
| `peak-ledger`, `639a5f2` | 2,419 (13 s of steal), 110, 94 | 16,512, 517, 162 | 17,838, 899, 371 |
| `peak-ledger`, which has no group | 27.7, 27.2, 27.3 | 70.8, 67.4, 67.7 | 77, 83, 76 |
| `group-failover` with 8 lanes, one I/O thread, this build alone | 46.8, 46.4, 43.0 | 793, 793, 225 | 2,074, 1,799, 526 |

Lanes therefore still do worse than a fixed group in `group-failover`. Each run had a p99 of 1.3 to 2.4 s in its first three seconds, before any fault, and 7,100 to 7,800 reconnects.
In the two slow runs, the second fault cost as much as the first. The widening at the start is the first thing to trace. Storing the width in the outbox, so that a start needs no move, is untried.

Fault seed 930028794 failed rule L3 at `7f4d892`. Its cause was [the queue of handshakes](idle-traffic.md#two-ways-to-waste-the-turns).
