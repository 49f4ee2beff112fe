# A paused SQLite primary blocked its standby, and no `connect_failed` said why

**Found by** an independent tester (a model) of the documented limits; the missing cause by the developer (a model) who
examined it.

**Symptom.** Nothing was delivered while a primary was paused inside a transaction. The gateway heard only that the
receiver could not reach its store.

**Cause.** The primary holds the file's write lock. The attach timed out before the store's error, and a sender never
gets a store's own text.

**Fix.** `connect_failed` says "database is locked" at both ends. The wait itself has no fix. Compare a primary that
never continues with one that continues a moment after the standby acts: until then the standby sees the same. The
kernel frees a process's lock only when that process releases it or ends. If the standby wrote without the lock, the
second primary would append its frames at the WAL position that it had already chosen, over commits that the standby has
confirmed. If the standby moved to a copy of the file, the second primary and every other client would commit to the
former one. That leaves killing a process that may be only slow, which is the operator's decision.

**Tests.** `test_paused_sqlite_primary`.

**Cost and limits.** Failover from a paused primary needs PostgreSQL, or a watchdog that kills it.
