# An attach that the outbox never stored gave `not_delivered`

**Found by** an independent tester (a model) of the outcomes.

**Symptom.** A gateway with a failing disk transmitted to a receiver without transactions, and was killed. A consumer took over with a restored store, and answered `not_delivered` for messages that the application had taken.
The same happened if the unrecorded receiver was a consumer with another store.

**Cause.** [Neither end](missing-receipt-in-another-store.md) had a record of that attach. Both disks are then the same as if the gateway had never attached, so no later rule can help.

**Fix.** The reply says whether the receiver is transactional. The connection transmits only once its outbox has synced a first store, another store, or a change to a receiver without transactions.
Groups already waited for their store id. Every other attach has no wait, because the synced state already gives the right answer for it.

| Option | Why not |
| --- | --- |
| Wait at every attach | Each failover would take a sync, and a failing disk would stop its drain at the first reconnect. |
| `unknown` after every unclean stop | A kill is an ordinary fault, after which a consumer promises `not_delivered`. |

**Cost.** One sync at the first attach of a plain connection. An outbox whose disk fails before that attach does not drain until the disk works. A full disk drains, from the space that the outbox has reserved.

**Tests.** `MixedReceiversTest.NontransactionalOwnerGetsNoMessageBeforeTheOutboxHasRecordedIt` and `OtherStoreGetsNoMessageBeforeTheOutboxHasRecordedIt`, with planted bugs.
