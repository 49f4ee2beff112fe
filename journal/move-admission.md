# The target admits each move

## Problem

At 320,000 messages/s a group confirmed 28 to 50% of its load, and 75 to 99% once moves for slowness were switched off. Each gateway decided alone that another member was "less slow", and took its lane over after 150 ms.
A takeover repeated batches and messages, which made the next member slow. Reservations, backoffs and report lifetimes damped each gateway, but not 600 of them together.

## Decision

The sender states what a move must gain. The target admits it from its own state, and reserves capacity for it. The move is a drain, and only a member without progress is left by takeover.
[failover.md](../docs/contributors/failover.md#voluntary-moves) has the rules. A member of release 0.3.0 ignores the request and admits, so the sender also checks the target's latest report.

All figures are single simulated runs. Latencies are the p99 of the worst second, in ms.

| | Release 0.3.0 | First version | Returns paced by rate alone |
| --- | --- | --- | --- |
| Links at 96% with a restart: backlog at 15 s and 30 s, in MB | 161; 241 | 138; 190 | 123; 115 |
| The same: wire bytes per payload byte | 1.129 | 1.099 | 1.099 |
| `slow-member-link` | 804 | 988 | 999 |
| `elastic-group` | 138 | Not run | 145 |

A degraded link costs about 190 ms more than before. The likely cause is that the drain request waits in that link's queue, where a takeover did not.

## What failed first

1. **Counting a returning lane's backlog against the target.** One heavy lane reserved up to 6 s of a restarted member, and the group's backlog kept growing. The last column above also has a larger share of the link for returns, and keeps an admitted move although the source's report has aged.
2. **Taking 4 s without an outcome for a hang.** At the limit of the database a light lane waits that long in the queue, and a target's peak wait omitted the wait for memory. `overload/database.toml` had 62 takeovers and 445 drains.
   The peak now has that wait, the 4 s count from the start of the drain, and a queue at the database is no spare capacity. Together they gave no takeover and 195 drains.
3. **Pacing placement by the queue at the database.** At twice the capacity it left 595 drains instead of 571, because a slower pace only spreads the same moves. Placement is now refused while the target and the database both have a queue: 3,200 instead of 2,400 messages/s during that overload, and 10% flagged instead of 29%.
4. **Comparing a hung member's wait with the target's.** The first lanes overloaded the targets, whose waits then grew as fast as the hang, so 6 of 12 lanes stayed. The comparison is now between the times without any outcome.
5. **Expecting that a drain flags nothing.** A shared store's drain record does not count for a durable outbox: a copy of the outbox may have attached since, and a restore may have removed every trace of that.
   Waiting for the messages under way saves their second transfer, but the lane's backlog is still flagged.
6. **Refusing placement by the peak wait alone.** An independent tester (a model) drained an overloaded member and added it again. It was idle, but held its former peak, and got no lane for 15 to 24 s.
   An idle member now admits placement (`FormerPeakOfAnIdleReceiverDoesNotPreventPlacement`).

## Fewer moves without a fault

`overload/busy-members.toml` has no fault. The counts are sums of five seeds of 240 s each, and the moves include about 38 placements at each start.

| Rules | Lanes that left a member | All moves |
| --- | --- | --- |
| Before | 96 | 363 |
| A request ends when the source has recovered | 66 | 302 |
| That, and a falling wait causes no move | 93 | 356 |
| The first, and the median must be four times the recurring pause | 22 | 224 |
| All three | 21 | 223 |

The rule for a falling wait gains nothing there. It stays because `overload/member-cpu.toml` had 46 moves with it and 66 without, and the 12 s after a pause of the database had 23 against 53 in three seeds.

At the limit of the database, four seeds of `GroupOverloadTest`'s scenario had 29 to 96 moves while a queue meant twice the store's lowest time, 27 to 71 at 1.5 times, and 19 to 33 at the lowest time itself, each plus 10 ms.
On real sockets, a database that was saturated from the start showed no queue at all, because both base times began at their first samples. They now begin low.

## What remains

- Those flags: 3 to 8% of the messages in runs at full size with the first version.
- A member whose other workers run loses a hung worker's lanes 4 s after the drain's start, not 0.15 s.
- A batch that stops all outcomes of its member counts as a hang after 1 s. The takeovers then [wait for it](bugs/slow-batch-never-finishes.md).
- Members whose hosts pause still lose about one lane a minute, to waits of 1 to 2 s.
- A member that stays slow still gets a few lanes back as a test, at the pace of rebalancing.
