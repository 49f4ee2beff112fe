# A SQLite consumer did not report a disk that hung

**Found by** a developer (a model), as a limit of [another fix](slow-apply-fails-storage.md).

**Symptom.** While a statement of `apply` or its commit hung in a write, no `storage_failed` came.

**Cause.** The receiver times only its own requests. Its reads still succeeded, and its writes seemed to wait for a slow `apply`.
Unlike PostgreSQL, SQLite has no statement timeout.

**Fix.** The worker's connection records the time at the start of each statement and in SQLite's progress handler. The consumer raises
`storage_failed` when a running statement has made no progress for 5 s, and `storage_recovered` when it continues.

**Tests.** `SqliteConsumerWithHungDisk`, and `SqliteConsumer.ALongComputationRaisesNoStorageFailed` for the opposite case.

**Cost and limits.** One SQLite instruction of over 5 s, such as a slow function of the application, is reported too. Statements that
`apply` runs on the native handle are not watched.
