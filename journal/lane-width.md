# The width of a sender's lanes

[lanes.md](../docs/contributors/lanes.md#placement) has the rules, and [the first design](lanes.md#placement) the choice of a slot's size.

**Problem.** The width followed the members' present link estimate. A member that was behind its sockets cut that estimate, from 1,000 MB/s to as little as 0.2 MB/s.
Every gateway above 50 kB/s then widened at once, and the handshakes and attaches lowered the estimate again. On 37 machines, 3,051 lanes moved in the first two seconds of `full-rate.toml`,
where the rule asks for about 180. More moved in second 10, when the first window ended at all gateways together.

## What the width follows

| Option | Result |
| --- | --- |
| The highest estimate that the sender has seen | Not built. A gateway that starts during an overload sees only low ones, and gateways of 0.3.0 would still feed the loop. |
| A new field beside the estimate | Not built. It adds bytes to every window frame, and does not protect a member from gateways of 0.3.0. |
| A constant | It was withdrawn earlier, because it fits only one size of link. |
| **The member reports its configured rate, or else its highest estimate** | Chosen. The wire format stays the same. |

Without `link_rate`, the figure starts low and rises with the load. Reporting a typical link until the first congestion was rejected, because the figure would then fall just at the start of an overload.

A link's rate says nothing about the CPUs. With messages of 200 bytes, a slot of an 8 Gbit/s link took 12,500 messages/s, which is a third of a member's peak load. A slot now also ends at a message rate.
The table is from a model of 600 gateways with Zipf 0.6 rates, 320,000 messages/s and 8 members, with 200 random placements.

| Messages/s of a slot | Wide gateways | Lane moves | Extra sessions | Busiest member over the mean: median, 97th percentile |
| --- | --- | --- | --- | --- |
| No widening | 0 | 0 | 0 | 28%, 52% |
| 1,220, which the link gives at 2 KiB | 36 | 169 | 34 | 16%, 29% |
| 800 | 73 | 345 | 74 | 14%, 26% |
| 400 | 233 | 1,101 | 238 | 10%, 18% |
| 100 | 600 | 3,833 | 2,132 | 3%, 5% |

The limit is 1,000. The first 36 gateways give nearly half of the possible gain for 4% of the moves. Beyond them, each point costs over 100 moves, and a member that is really short sheds its load by admitted moves.

## The start

The same model ran the rule itself on Poisson arrivals for 30 s. The figures are lane moves, with those of the tenth second in brackets.

| The first result needs | `full-rate` | Peak's sizes at 25% of 8 Gbit/s | `group-failover` |
| --- | --- | --- | --- |
| 500 kB, and the window's end corrects it | 189 (0) | 1,922 (272) | 4,657 (126) |
| 500 kB | 189 (0) | 1,654 (4) | 4,577 (50) |
| **Also 2 s of a slot's load** | 175 (0) | 1,180 (4) | 4,577 (50) |
| Also 10 s of a slot's load | 169 (20) | 855 (112) | 4,415 (122) |

With the last row, no gateway of `full-rate` widens in the first second, so the heaviest one adds a quarter to one member's load. With 2 s it widens after 0.25 s.
The cost of dropping the correction is that a burst at the start keeps its width for 5 to 15 minutes.

No threshold helps where the links are nearly full, because every gateway then needs its width. The next table is simulated, with 150 gateways, 8 links of 100 Mbit/s at about 80%, no CPU costs, and seeds 1 to 3.

| Start | Lane moves | Worst p99 of the first 3 s, ms | p99 of 12 s, ms |
| --- | --- | --- | --- |
| Width 1 | 1,087 to 1,090 | 765, 990, 667 | 425, 572, 275 |
| Width 2 | 919 to 924 | 592, 701, 546 | 385, 478, 286 |
| **The width that the load needs, here 8** | 0 to 6 | 461, 423, 449 | 308, 418, 231 |
| A fixed group | 0 to 3 | 459, 638, 231 | 280, 329, 250 |

Starting every gateway wide would cost a fleet of 10,000 idle gateways 80,000 handshakes instead of 20,000, and 70,000 moves to narrow. A width of 2 needs no further session, but gains little,
and makes two members check the ownerships of every idle gateway. The outbox therefore stores the width, and a restart gets the third row. It is a further parameter of the stored list, which 0.3.0 ignores.

**Not solved.** The first start of an outbox, and an outbox in memory, get the first row. Without `link_rate`, the model has about 3,400 moves for `full-rate` if the highest estimate is 1.5 times the load.
