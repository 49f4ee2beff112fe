# A former member never compared its unnamed urgent lane

**Found by** the simulator's changes of the configuration, in seed 2000600001234.

**Symptom.** An unnamed outbox connected a member directly, and sent high messages. A backup from before that was restored, got a name, and opened the group with lanes.
A later start connected the member directly again, and did not flag the resubmission of a high message.

**Cause.** A named connection looks for its unnamed urgent lane only until its first reply under the name. That reply went to a report-only connection of the group, and a group takes no names from those.

**Fix.** The first attach of a connection that leaves a group looks for that lane too. It costs two more ranges in that one attach.

**Test.** `ConnectionOwnerTest.FormerMemberThatGotItsNameInAGroupFindsItsUnnamedUrgentLane`.
