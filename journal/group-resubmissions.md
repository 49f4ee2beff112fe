# Resubmissions on another connection after a revert

## The problem

The store compares a tag only with those of its own connection. The connections of a group share their tag ceiling, but after a revert of the sender's memory only the original's
connection can raise it, in its next attach. A resubmission that another connection transmitted before then was not flagged.

## Options

| Option | Judgement |
| --- | --- |
| An exact index of tags in the store | Not built. It is exact, but costs a write and a lookup for each message, which [open streams](tags-without-a-commit.md) had just removed. |
| Each attach reads the tags of all connections of the group | Not built. The reads grow with the square of the lanes, a tag does not tell which run sent it, and a session that continues makes no attach. |
| Hold all connections after any session has ended | Not built. Each failover would wait for all lanes of the dead member, and a session that continues is still not covered. |
| Hold them after evidence of a revert, and hold those on a new session | Chosen. It is [invariant 14](../docs/contributors/rollback.md#groups), and changes neither the wire nor the store. |

A session that saw no packet of the discarded run proves nothing by its packet numbers, but its timestamps show that the sender's clock has lost time. The receiver flags messages from a loss of
400 ms on, until an outcome is acknowledged. The packet with that outcome shows the same loss to the sender, whose limit is 200 ms, so no message passes between the two rules.
If the clock was set forward instead, a keep-alive is overdue.

## What went wrong

- The first version flagged all messages of a connection that was already transmitting. A false suspicion, such as a faster path that appears, would then have flagged its whole backlog. It now pauses for one round trip.
- With that pause, a second hold before the first transmission was redundant. Its planted bug was not caught, and it was removed.
- The first directed test of a new session passed without its rule, because a failover reached the original's member first. It now tries 40 times of the resubmission against an urgent lane that the snapshot lacks.
- In 9 of 3,000 random reverts, a new message was flagged 30 s later. The sender was not flagging by then, and a few messages in quick succession ended it. The probable cause is the
  receiver's rule for a stopped clock, which a late ack of an outcome does not end.

## Cost

`group-failover.toml`, simulated with a tenth of the gateways and 127,000 messages. One member is killed and another is paused. Each cell has seeds 1 to 3.

| Group | Build | p99 of the worst second, ms | Longest, ms | Flagged |
| --- | --- | --- | --- | --- |
| Fixed | Before | 184, 183, 177 | 347, 509, 391 | 274, 298, 275 |
| Fixed | After | 184, 175, 177 | 346, 308, 375 | 283, 290, 268 |
| 8 lanes | Before | 176, 177, 174 | 312, 342, 314 | 407, 385, 398 |
| 8 lanes | After | 173, 180, 174 | 309, 325, 333 | 414, 390, 399 |

A connection on a new session waits for one ack from each other member. If a member is dead just then, it waits for the failover of that member's connections.

## What remains

A revert leaves no evidence at a member if the clock keeps the true time, no timer is overdue, and the discarded run has sent that member no packet. At first the snapshot could be
as old as a keep-alive interval, which is up to 25 s. That was taken to need the exact index, but it only needs a timer: a sender with several receivers now wakes every 250 ms, and sends nothing for it.
Verifying the group after every idle period instead would have added a round trip to the first message.

The time from the snapshot to the end of the revert is the sum of what the clock has counted and what it has lost. Without evidence, these are below 650 and 200 ms. Within that time,
the sender and the member have the same state and inputs as without a revert, so only the exact index or a round trip to every member for each message could decide. Both undo the
[latency of the ledger](tags-without-a-commit.md), and neither was built. Sending each member a packet with every message was also considered, and leaves the same race.

`GroupResubmissionTest` has a directed test and a planted bug for each rule, and 200 random reverts in which every repeat must be flagged. The worlds of `pullwire-lab faults` do not resubmit after a revert,
because their oracle then identifies a message by its tag.
