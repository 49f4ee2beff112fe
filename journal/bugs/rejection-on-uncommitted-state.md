# The consumer rejected valid messages because of others in their batch

**Found by** an independent tester (a model) of the stores.

**Symptom.** With a balance of 100, debits of 500, 10, 10 and 10 were all rejected. After one failed INSERT, each later
query failed and its message was rejected. A rejection also outlived the fenced message that had caused it.

**Cause.** Every rejection of a transaction was kept, although that transaction was rolled back.

**Fix.** A rejection inside a larger batch only splits it. The messages before it commit, and then `apply` decides that
message again, alone, on committed state. Keeping only the first rejection was not enough: it may rest on a message that
is later fenced, cancelled or rejected.

**Tests.** `ConsumerVerdict.AFailedStatementRejectsOnlyItsOwnMessage`, `NoRejectionRestsOnTheEffectsOfARejectedMessage`
and `NoRejectionRestsOnAnEarlierMessageThatNeverCommits`.

**Cost and limits.** A rejection inside a batch costs up to two more commits, and `apply` sees that message twice. With
a tenth of the messages rejected and commits of 10 ms, a tester measured 298 messages a second, against 2,843 before.
