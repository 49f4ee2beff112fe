# Resubmissions, and the order of a key in a group

## Flagging resubmissions

**Problem.** A gateway that continues after `last_stored_tag` resubmits, after a restore, batches that were committed. They are new messages with new ids, so
nothing flagged them, and the documented aggregator committed them twice.

| Option | Why not |
| --- | --- |
| Tell the application to wait for `outbox_behind` | It cannot wait while it is offline, and the obvious program stays wrong. |
| Flag until the report is acknowledged | The resubmissions continue after that, and after further restarts. |
| Flag every tag up to the highest settled one, until a higher tag is sent | Wrong for an application that sends new batches before the old ones. |
| The same, for good, with the ceiling in the outbox | Chosen. With increasing tags it costs nothing once they have passed. |

A ceiling of 0 is ignored, since an application without tags would be flagged for ever. `pullwire send` uses hashes as tags, and would have had half its
files flagged for ever; hence `increasing_tags`. An unnamed outbox in memory is behind after every start, and may be an unrelated program, so it has no ceiling.

What remains: the ceiling comes from receipts and from what the current owner holds. If a receiver was killed between its effect and `consume`, and the outbox
that had the message is lost as well, the resubmission is not flagged. Closing that needs a store write before every hand-over.

In a group a resubmission can take another connection, so the connections share the highest ceiling, and none transmits before all have their first reply.
After 3 s the others go on and flag everything, so that one connection that is refused cannot stop the group.

## Keys when the members change

Routing is a pure function of key, sender name and members, so nothing is needed while the members stay the same.

| Option | Cost |
| --- | --- |
| Store each message's key, and pin a key to the connection of its latest pending message | 8 bytes a message; opening must read the whole backlog to rebuild the table, which is as large as the number of keys |
| Store each connection's memberships, and refuse a moved key until its former connection's recovered messages have outcomes | A few bytes a connection, and no table |

The second was chosen, because the outbox must open in a time that does not depend on its backlog. Its price: a gateway that restarts with other members
while it is offline, and has a backlog, cannot accept the moved keys until it is online. Neither option was measured.
