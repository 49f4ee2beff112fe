# A group lost its last tag, its order or stored messages when a connection changed its owner

**Found by** independent testers (models) of lanes and priority, and of the recorded histories. No case needed a fault.

| Change between starts | Symptom | Cause |
| --- | --- | --- |
| A `connect` with a former member's name, also a diagnostic one | `get_last_stored_tag` was 15 for 20, and five batches were booked again, unflagged. A key was applied as 4, 1, 2, 3. | `add_group` read only the names that were not connected, and the membership was erased together with its tag. |
| A plain connection joined a group, left it again, and sent high messages | Three stored messages were never sent, and had no outcome. | The group and the connection both opened `NAME/urgent`, and the second ledger replaced the first one's streams. |
| A member with an urgent lane moved to a second group | `connect_group` aborted the process. | Both groups opened that lane as report-only. |
| A changeover or a removed member, without `increasing_tags` | 50 of 50 batches were booked again. | The connection with the last tag had drained, and so had left `get_connections()`. |

Reading for the same mistake found four more. The keys of a group passed the pending messages of a plain connection that had joined it. A member that moved to another group lost its routes.
A group that drained a connection took the tags of its later owner. And a drained urgent lane lost the passed tag that keeps `last_stored_tag` below a refused message.

**Fix.** [One function decides each connection's owner](../connection-owners.md), which also has the options and the cost. `open_connection` asserts that a name is opened once.

**Tests.** `ConnectionOwnerTest`, and the configuration seeds of the simulator.
