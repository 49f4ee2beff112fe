# SQLite confirmed messages into a deleted file

**Found by** independent testers (models) of the stores and of the operator's procedures.

**Symptom.** After the database was deleted or restored under a running aggregator, every later batch was `delivered`
and had no row.

**Cause.** A connection identified its file once, and a busy connection is never reopened.

**Fix.** The database, its `-wal` and its `-shm` are compared with their paths before each commit and after each group
of statements; a claim checks the application's connection too. A mismatch is a storage error. A new connection waits
until the stale ones are closed, creates no file, and writes nothing to a file that lacks the store. If only the WAL is
gone, closing checkpoints it.

**Tests.** `SqliteConsumer.ContinuesInAFileThatIsRestoredWhileItRuns`,
`SqliteFiles.ADeletedDatabaseFailsWritesAndIsNotCreatedAgain`, `ADeletedWalFailsOneWriteAndLosesNoCommit` and
`AClaimIntoADeletedWalFails`.

**Cost and limits.** Three `statx` calls for each check. The library does not see the `COMMIT` of an application's own
transaction, so a replacement between its claim and that commit is a restore of an older backup, and is reported as
`receipts_lost`.

## A symbolic link

**Found by** an independent tester (a model) of the clients.

**Symptom.** After a link in the database's path was replaced or redirected, 40 of 60 confirmed rows went to the former file.

**Cause.** The check watched only the path that SQLite had resolved.

**Fix.** It also watches the path that the application gave, unless that is a URI.

**Test.** `SqliteFiles.ARedirectedSymbolicLinkEndsTheOwnership`.

Another tester (a model) found two faults of that fix. A claim passed once the store had closed its connections, so the link is now
watched for as long as the store is open (`AClaimFailsWhileTheStoresLinkLeadsToNoFile`). And `../ledger.db` failed once the working
directory was removed, so leading `..` components are resolved at once (`ARelativePathOutlastsTheRemovalOfTheWorkingDirectory`).

**Cost.** One more `statx` for each check, if the two paths differ.
