# A deferred message kept a group at a hung member

**Found by** a developer (a model), as a limit of [an earlier fix](group-stays-at-hung-member.md).

**Symptom.** No move happened until the deferred message was due.

**Cause.** One released message marked all waits of its connection as the application's choice.

**Fix.** That ends once the connection has had another message, neither delayed nor parked, for a second without any
release or parking.

**Tests.** `DeferredMessageTest`; its second case guards against a needless move.

**Corrected** after an independent tester (a model) of this fix got a needless move from an older message that the application held. Only a
message that arrives after the latest release or parking counts (`MovesNothingBesideAHeldMessageThatWasOvertaken`).
