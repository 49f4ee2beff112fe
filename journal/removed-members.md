# A group keeps comparing the connections of removed members

A group attaches every connection that the outbox or the receipt store has for it, also if its member is gone and it has no messages.

## The problem

Only a connection's own attach compares its messages with the store. A group opened a removed member's connection only while that had messages or outcomes.
After a restore of PostgreSQL and a start without one of three members, 18 of 60 lost batches were in no `receipts_lost`. With other names for all members, there was
no report. An unacknowledged report of that connection never came again either.

The mirror case was found by reading: a wiped outbox, or one in memory, does not know its former members at all. It then got no `outbox_behind` for them, and
a resubmission of their batches was not flagged.

## Options

| Option | Result |
| --- | --- |
| Open the connection like any other, for ever | It would change `get_connections`, the indexes of later connections and the statistics, and take a share of `max_size`. Connecting that name again would fail. |
| Attach it once at each start, and then close it | Misses a restore while the sender runs |
| Retire it once another connection has a later receipt, and open it again at a `receipts_lost` | Sound only while the store's history is linear |
| For a wiped outbox, return the highest tag of all the outbox's connections | Flags messages because of unrelated connections, and gives no settled tags |
| **A report-only connection, and the store lists the group's connections** | Chosen |

A report-only connection attaches through the members' sessions, so it needs no handshake. It has no index and no statistics. If the application connects its name, for
example in another group, the new connection takes over its attach state. Reports, acknowledgements and the shared tag ceiling needed no change.

## The connections of other unnamed outboxes

At first only a new unnamed outbox asked for the connections of all unnamed ones, and then compared them at every start. Both halves were wrong.

- It missed an `outbox_behind` if the store lacked the predecessor's row at that start, and a second restore returned it (seed 520045437 at `bf6ba01`).
- Of two programs with one certificate, one group name and different members, the newer got `outbox_behind` at every start, and the other's tags flagged its messages.

| Option | Result |
| --- | --- |
| Ask at every start (`71b8674`) | Undone. It fixed the first, and spread the second to the older program. |
| Ask whenever the store has no row of this outbox | Not built. The attach creates that row, so a lost reply would lose the list. |
| Never compare outboxes without a common member | Not built. It is never false, but a wipe together with new member names, or with the change to lanes, would have no report and no flags. |
| Compare each foreign connection once, whatever the members | Not built. It misses the backup of an outbox whose replacement has used a further member, which was reported before. |
| **Compare at every start with a common member, and otherwise only older rows, until they are reported** | Chosen |

A wrong guess was that a row which appears after the first start looks the same in both cases. It does not: a restore that returns the predecessor's row also removes the successor's.
So the store numbers a group's rows as it creates them, and in every history of the store a predecessor's rows are older than its successor's. The evidence that the comparison is finished is
in the successor's row too, so a restore removes it together with what it covers. That evidence is the report itself, which a request now has only once the outbox has synced it.
Afterwards the attach ignores the other outbox's streams and leaves the shared tag row alone, so it no longer makes that program reconnect. The wire and the outbox's records are unchanged.

Two pairs of histories remain the same for the store and for both outboxes, given no common member.

- **A wipe, and the first start of a second program.** In both, a new outbox finds the rows of an outbox that may be stopped. The report stays, as for a direct connection:
  without it, a wipe would repeat effects without a flag. It comes once, at the first start that finds a receipt.
- **A replaced outbox that returns from a backup, and a program that restarts beside another.** In both, the two outboxes attach in turn, and each has all of its own messages. A receipt that a dead
  predecessor's queue yields after the report is the same again. A report here would come at every start of an intact program, so there is none.

`UnnamedOutboxesTest` has both sides. The simulator's groups always keep a common member, so its oracle needed no exemption.

## Cost

Each name that a group has ever had keeps one idle connection, and a sender has at most 256 at one receiver. A connection's row gains the group's name.

## Rows of release 0.2.0

That release stored no group name, so a reply did not list its rows. An outbox that was wiped before its first start after the upgrade then got no `outbox_behind` for a removed member.
Nothing in such a store tells a group's connection from a direct one, or from another group's.

| Option | Result |
| --- | --- |
| Add the tags of those rows to every group's first reply | Not built. It gives no report, and an intact outbox would flag one group's messages because of another's tags. |
| List the rows for every group, and let the first attach name the group | Not built. A second group of the same outbox would not flag its resubmissions. |
| **List the rows for every group, and store no group name that the outbox has only assumed** | Chosen |

The first group opens the report-only connection. The others wait for its first reply, and take the highest tag that the outbox lacks. That tag has a field of its own in the attach state:
the connection's tag ceiling also has the first group's tags, which would raise the others' at every start. An intact outbox knows the connection, and flags nothing.

After such a wipe, a group also flags up to the highest tag of a direct connection or another group's that this start has not opened by the first reply. The store is the same as if that had been its member.

## A finished change refused keys

The outbox kept a former membership until a start found its connection empty, and applied it to every pending message. After one finished change, a later start with
a backlog refused 13 of 30 keys. The record now has the sequence at which each membership ended.
