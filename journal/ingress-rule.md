# Unscheduled packets behind an ingress rule

Problem: a message beyond its sender's credit waits for a grant, and a drop-tail link bounds that credit
(`first-grant.md`). Figures are **simulated**: p50 / p99 / p99.9 in ms, means of two or three seeds, with a
threshold of half the buffer unless stated. They predate the merge with TCP paths.

| Seeds 21 to 23 | Default | With the rule |
| --- | --- | --- |
| `peak`, 8 s; maximum; worst gateway's p99 | 24.4 / 60.3 / 120.5; 235; 222 | 19.1 / 45.8 / 104.3; 210; 198 |
| `peak-cuts`, worst second | 98.0 | 77.7 |
| `peak-bursts`: 64 KiB and 1 MiB; drops of unmarked packets | 170, 1,167; 2,564 | 175, 1,191; 0 |
| `incast`: warm 1 MiB and 64 KiB; such drops | 804, 87; 207 | 777, 119; 0 |
| `peak`'s gateways on 400 Mbit/s with 512 KiB, 1,800 messages/s | 37.9 / 84.0 / 226 | 21.9 / 87.4 / 198 |
| The same, if the rule only drops | | 22.4 / 144 / 268 |
| 600 gateways, 2 KiB, 30 Mbit/s | 50.5 / 85.0 / 122 | 25.8 / 42.4 / 76 |
| The same on 100 Mbit/s | 45.0 / 78.0 / 106 | 25.0 / 40.8 / 71 |
| `shared-ingress`, p99 | 2,798 | 8,330; 5,602 at a quarter |

On **real sockets** (`f18a887`, 32 idle cores, `peak` for 11 s, a threshold of a quarter), with the maximum and the worst gateway's p99:

| Seed | With the rule | `tcp-striped` |
| --- | --- | --- |
| 31 | 20.1 / 48.3 / 99.6; 205; 183 | 19.2 / 62.6 / 137.7; 372; 274 |
| 32 | 20.1 / 47.3 / 99.0; 214; 191 | 19.4 / 65.3 / 148.6; 310; 277 |
| 33 | 20.7 / 48.8 / 108.1; 217; 196 | 19.8 / 64.0 / 148.3; 326; 277 |

## Design

**A ledger of their own.** My first plan was conditional credit with no delay. Grants would then repay marked
bytes, so the receiver could tell neither an unmarked excess nor which kind of packet a gap had held. A byte is
now assigned once, on entering the backlog, to a marked packet or to a request.

**Whose loss is it?** Much of the load is marked, so ignoring every marked loss would blind the uplink controller.
Only trimmed packets and those in flight at a withdrawal are excused. Trimming alone does not do: the headers of
a large burst exceed their class, and most are dropped.

**Detecting a missing rule.** Queueing delay would mistake a stalled host for it, and loss alone a cut path. So each
sender reports whether its unmarked packets in the burst were lost beyond chance. Without the rule, `incast` fell
back in its first warm burst on every seed, after about 17,000 unmarked drops.

## What each change gained

| Change | Without | With |
| --- | --- | --- |
| The burst detector and the guard see marked demand (40 x 100 KiB on 100 Mbit/s) | 1,340 | under 550 |
| Arrived marked bytes enter the calendar: p99 on 400 Mbit/s, trim and drop | 92, 172 | 85, 129 |
| A flight is capped at an eighth of the buffer: p99 there, and on `peak` | 107, 45.2 | 93, 47.0 |
| Plus a sixteenth of the link: the same two (the first with the calendar) | 84.5, 47.0 | 85.3, 44.9 |
| No credit is requested for messages that lost their admission: `incast` drops (other seeds) | up to 2,332 | 0 |
| A threshold of a quarter: 8 KiB burst on 30 Mbit/s | 420 drops and a false fallback | 0 |

The quarter costs 1 ms of p99 on `peak` and 4 on 400 Mbit/s, and is the default. Twice the cap, a horizon of
1.5 round trips and a smaller detector bucket gained nothing.

With a small cap some messages were never delivered. No later packet showed the receiver a lost marked tail, so
its limit stopped moving, and less than a packet stayed assigned. The sender now writes such a tail off, and
assigns nothing to a remainder.

## Open

- The 64 KiB `incast` burst takes 1.2 to 1.5 times the default's.
- Receivers that overload a shared link have a longer tail with the rule. The cause is not isolated.
- Outside a burst, a drop by the rule counts as a loss of the path, which probably explains the 144 ms.
- Fewer than five sender names cannot trigger the fallback.
- Without a rule nothing has changed. Credit that is spent only where it completes a backlog is not built.
