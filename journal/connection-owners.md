# One owner for each stored connection, and one truth for each group

## The problem

A group is several connections, and so is a connection with its urgent lane. Each connection kept its own last tag, tag ceiling, store id and ownership, and the group's values were
whatever its open connections had at that moment. Independent testers (models) found thirteen ways to break that, most with only a restart and other options:
[changes of the owner](bugs/group-loses-a-connection.md), [recovered tags](bugs/recovered-tag-unflagged.md), [the urgent lane's store](bugs/urgent-lane-in-another-store.md) and [two copies](bugs/copies-split-a-group.md).

## The rules

1. **`plan_group` decides the owner of every name,** from one list of the stored, the report-only and the open connections. The order of `connect` and `connect_group` therefore changes no tag and no key's order.
2. **A connection that changes its owner keeps a `FormerGroup`:** that group's key routes, its last tag and its passed tag. It is part of the connection's attach state, so it is stored together with the change.
3. **A connection that joins a group may have had any key.** All keys wait for its pending messages, and the group's urgent lane waits for those of its urgent lane.
4. **A change that needs one connection for two owners is refused.** The error names the group, which must be connected last or drained first. A destination that is connected alone is never refused.
5. **The group owns one tag ceiling.** It starts at the outbox's last tags, and is shared at every full poll, also while a new urgent lane lacks its reply.
6. **The store keeps the highest tag that a connection has had in each former group,** for a wiped outbox. Until the connection has attached under its new owner, the store still lists it, and the group compares it.
7. **An urgent lane has the store id of its base connection.**
8. **While one connection is superseded, none transmits, and the later ones in a fixed order yield.**

## Options

| Question | Option | Result |
| --- | --- | --- |
| Where a departed connection's last tag lives | In the record of the group's first connection | Not built. That connection need not be open in the start that takes the member out, and two records are not atomic. |
| | In the departed connection's own record | Chosen |
| The last tag without `increasing_tags` | Report it as that of the group's first connection | Not built. A program with one series for each connection would skip messages. |
| | Keep the drained connection in `get_connections()` while it has the highest tag | Chosen. No value changes. |
| A listed connection that the outbox has for another owner, which is not connected | Take the tag that an earlier attach had found missing | The former rule. The simulator found an unflagged repeat after a wipe (seed 2000000004945). |
| | Flag every message until its owner attaches it | Built and removed. It flagged a whole start in 32 of 700 seeds. |
| | Attach it with its stored state | Not built. The new owner token would hide from its pending messages that another receiver may have had them. |
| | A *tag probe*: attach its name with an empty stream, read the tags, and store nothing | Chosen. To the store, that is a start that was killed. |
| Two copies | Flag every message while a connection is superseded | Not built. The copies would keep their halves, and half of each copy's keys would wait for ever. |
| | Release all connections after any refusal | Not built. Both copies can release at once, again and again. |
| | Take the connections in the order of their names, with the urgent lanes last | Chosen. The copy that has the first gets all. |

## The simulator

The worlds of `pullwire-lab faults` identify a message by its connection, so their oracle cannot follow a message across a change of the configuration. `simulate_configurations` is a smaller world with
an oracle for destinations instead. It found eight faults in the first versions of these rules, or beside them. The first three seeds are those of a world without packet loss and power cuts.

| Seed, above 2,000,000,000,000 | Fault | Fix |
| --- | --- | --- |
| 360 | [Two contest marks refused an attach for ever.](bugs/two-contest-marks.md) | One mark covers both rows. |
| 3339, 4305 | A copy regained its first connection after its hold of 3 s had expired, and transmitted before it had the urgent lane. The other copy then repeated that tag on the lane, unflagged. | The hold starts again when the refusal ends. In the present world, seed 10634 fails without it. |
| 4945 | See the table above. | The tag probe |
| 2974 | The store took a former group's tag when the connection left. The group's pending messages arrived later, and were repeated unflagged after a wipe. | Each request has the former groups' last tags. |
| 3748 | A row that another group had only assumed counted as the outbox's oldest, and so hid the connections of its unnamed predecessor. | A row gets its index when it joins the group, and only members count. |
| 5265 | A restored outbox got a name and joined a group. The urgent lane of its unnamed past did not count as older, so its loss was not reported. | A named outbox lists all unnamed rows, and a member always lists its own urgent lane. |
| 7376 | A restored outbox got a name, and lost the reply to its first attach. It never got `outbox_behind`. | The comparison is repeated until the outbox has the row's owner token. |
| 103044 | Two copies started together, and each replaced one of the other's new sessions. Both transmitted for 0.2 s before either was refused. | A receiver that ends an attachment in its first 15 s makes the group verify all connections again. |

An ordinary fault seed, 88100786, found one more. A superseded copy's lane 0 kept returning to a silent member, because a lane leaves the search for another member to the other connections, and those were yielding.
During a contest it now tries each member itself.

Two further failures were the oracle's. A start that is killed before its first sync has not changed the outbox, so the oracle counts a change only once the outbox has stored something after it.
And a receiver may flag the tags that it had reserved, so the check against needless flags uses a tag above any reservation.

## Cost

Nothing is added for a message. The attach request has one more optional parameter, which release 0.3.0 ignores.

- In the simulated `group-gateway-restart.toml`, where 600 gateways restart at once, p99 was 2,132 ms with these rules and 2,157 ms in release 0.3.0. Each is one run, and neither includes the database's time.
- A connection that has left a group has a longer attach state, and a longer row in the store. Release 0.3.0 takes that row for damaged, so other rows omit the field.
- The urgent lane of a plain connection that has never attached waits for that attach, which is one round trip and one transaction.
- While the store still lists a connection whose new owner cannot reach its receiver, the group waits 3 s at a start, and then flags every message until that connection attaches.
- Without `increasing_tags`, an urgent lane now waits at a start for the other connections' first replies, for at most 3 s.
