# A former member stayed in its group after a direct `connect`

A `connect` now deletes the connection's group record from the outbox.

**Problem.** A member left the group, got its own store, and was connected by itself, 0.3 s after `connect_group`. At each start the group compared that connection
with its own store, and both ends got a false `receipts_lost`. With pending messages, the group took the connection to drain it, and `connect` failed.

**Cause.** Nothing deleted the record, so `add_group` took the connection for that of a removed member.

**Rejected.** Skipping a drained connection whose store id differs from the group's would hide the loss of its receipts when the group's store is replaced.

**A regression.** The first fix deleted the record at once, with the routes of pending messages. After a later change of the members, 258 of 3,060 rows were out of
order. The record now stays until those messages have outcomes (`GroupTest.DirectConnect*`).

**Limit.** An outbox of release 0.2.0 has the record until its first `connect` with this release, so it can raise one such report.

**Test.** `GroupStoreTest.MemberThatWasConnectedByItselfHasLeftTheGroup`.
