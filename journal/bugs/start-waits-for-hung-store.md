# A starting gateway waited for one member whose store hung

**Found by** an independent tester (a model) of a group's faults.

**Symptom.** All connections of a starting gateway waited for 3 s if one member's connections to the database hung.

**Cause.** That member queued the attach in the handshake, and refused it only at its limit of 3 s. Until then the gateway had no session that could report the outage, and its group waited for the last reply.

**Fix.** A member whose store has failed for 3 s refuses a group's attach in a handshake at once, and keeps the session. The connection then moves by the rule for a failing store.
Refusing from the first report of an outage failed `AttachesFinishAlthoughTwoTransactionsExceedTheirTimeout`, because a slow store reports one too.

**Test.** `StoreOutage.AGatewayThatStartsDoesNotWaitForAMemberThatIsCutOff`.

**What remains.** The gateway still waits in the first 3 s of the outage, and at a member that had no sender and so had not checked its store.
