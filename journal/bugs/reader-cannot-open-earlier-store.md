# A role that can only read failed on a store of release 0.3.0

**Found by** an independent tester (a model) of [the fix for restores](store-resumes-during-restore.md), before a release.

**Symptom.** `pullwire fleet --database` with a role that has only `SELECT` failed with "permission denied for table pullwire_rows" until an upgraded receiver had opened the store. Release 0.3.0 allowed that role.

**Cause.** The verification records that a store is complete, which is a write.

**Fix.** A role without `INSERT` checks the evidence each time, and records nothing.

**Test.** `PostgresDump.ARoleThatCanOnlyReadOpensAStoreOfTheEarlierRelease`.
