# A named outbox in memory fences its earlier starts

The first attach of a named outbox in memory ends the ownerships of all connections of its earlier starts, and `connect_group` refuses an unnamed one.

This page supersedes the start counts of [removed-member-reorders-key](bugs/removed-member-reorders-key.md) and
[key-reordered-after-restart](bugs/key-reordered-after-restart.md).

## The problem

A killed gateway's messages can wait at one receiver while its next start delivers newer ones at another. A start count in the store stopped the queue at the
next ownership check, but not a message that the application already held (`HeldMessageCommitsAfterItsSuccessors`). For unnamed outboxes it had two more holes.

## Options

| Option | Result |
| --- | --- |
| Start counts | One more row read for each connection in every check, and claims are not fenced |
| **End the earlier ownerships at the first attach** | Chosen. The existing fence then covers queues and claims. A first attach lists one more range of rows. |
| Contest all unnamed ownerships at each start, and fence the silent ones | Not built. It delays every default start, and reads a row for each past start. |
| Keep the count for unnamed outboxes | Not kept. It usually dropped a dead program's queue, but gave no order that a user could rely on. |

The store cannot tell an unnamed outbox's next start from another program with the same certificate, so no order exists between them. No outcome is false: the
dead program's messages have none. What its queue still hands over is flagged. A group promises order by key while its members change, so it refuses such an outbox.
The command and the examples use no group. The scripts `group_returns_to_hung_member`, `group_stays_on_hung_member` and `keyless_send_waits_for_member` open one without
a name, and hold once they have one. `SlowMemberTest` and `FullGroupTest` cover their subjects.

## Concurrent fences

All connections of a group attach at once, at different members, and each locks every connection row of the outbox. The transaction lists the rows before it locks
any, and locks them in the order of their keys, so no deadlock arises. A row that another attach of the same start creates meanwhile needs no fence.
`PostgresStartFenceTest` runs six such attaches at once, through ten starts.

The first version listed the rows with one statement for each attach. A batch of attaches now takes one in all.

## The other limit of order

A backup of an outbox can hold a message that a power loss then removed before it was stored. If that backup returns, the message follows later ones. The two
are in different histories of the outbox, so they have no send order, and holding the older one back would lose a stored message. It arrives flagged, with
`outbox_behind`. The oracle compares the order of two messages only if one outbox has both, or neither was restored.

## Replaced tests

| Test | Replacement |
| --- | --- |
| `HeldMessageCommitsAfterItsSuccessors` | `RestartOrderTest.NamedOutboxFencesAHeldMessageOfAnotherConnection`, and `HeldMessageOfAnUnnamedOutboxCommitsLateAndGetsNoOutcome` for the limit |
| `UnnamedOutboxReordersAKeyAtAFormerMember` | `GroupTest.UnnamedOutboxInMemoryIsRefused` |
| `RestoredUnstoredMessageArrivesLate` | `RestartOrderTest.BackupSendsAMessageThatACrashHadLostFlaggedAndWithAReport` |
| `StartCountTest`, `UnnamedOutboxIsReorderedAfterASiblingsStart` | `StartFenceTest`, `UnnamedOutboxTest` |
