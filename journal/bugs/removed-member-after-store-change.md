# A removed member's messages never drained after a change of store

**Found by** an independent tester (a model) of other testers' leads.

**Symptom.** They got `store_mismatch` for ever, and their keys stayed blocked.

**Cause.** Only a connection's primary may have a new store, and a removed member's connection has only standbys.

**Fix.** It accepts another store once every member's connection has attached, and none has its former store. The
messages then arrive flagged, as those of the other connections do.

**Test.** `GroupTest.RemovedMemberDrainsIntoTheNewStoreOfTheOthers`.
