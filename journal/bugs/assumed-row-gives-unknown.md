# After a wipe, withdrawn high messages of a group ended as `unknown`

**Found by** the check of recorded histories, in two runs with wiped outboxes, before any release had the fault.

**Symptom.** Cancelled and expired messages were `unknown`, although only consumers had owned their connection.

**Cause.** A connection row without a group name counted as one of release 0.2.0, which did not record the kind of an owner. A wiped outbox attaches the connections that the store lists with an assumed group, and their rows have no group name either.

**Fix.** Only a row that also has no index in a group is one of that release. There is no cost.

**Test.** `AssumedGroupRowTest`.
