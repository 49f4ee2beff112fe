# The store recovered onto a deleted `-shm`

**Found by** an independent tester (a model) of the clients.

**Symptom.** The `-shm` was deleted while the application's own connection stayed open. The store reported
`storage_recovered`, and a second aggregator later lost 50 of 90 confirmed rows.

**Cause.** SQLite gives all connections of a process one WAL index, so the store's new ones got the deleted file, whose
locks no other process sees.

**Fix.** A first connection, and a claim without one, require that the process has the current `-shm` open.

**Tests.** `SqliteFiles.NothingCommitsWhileTheApplicationKeepsADeletedWalIndexOpen`.

**Cost and limits.** The store fails until the application reopens its connection. The check needs `/proc`.
