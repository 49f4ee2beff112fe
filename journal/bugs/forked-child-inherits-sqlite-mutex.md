# A forked child hung when it opened its own SQLite consumer

**Found by** an independent tester (a model) of the bindings.

**Symptom.** After a `fork` soon after the parent's consumer had opened, the child waited for ever in `sqlite3Malloc`.

**Cause.** A thread of the parent held one of SQLite's mutexes at the `fork`.

**Fix.** A fork handler holds SQLite's process-wide mutexes. Those of a file cannot be reached, so a database that the
parent had open is refused before SQLite opens it, not after.

**Test.** `SqliteFork.WaitsForAThreadInSqlitesAllocator`.

**Cost.** `fork` waits for those mutexes.
