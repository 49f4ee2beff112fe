# SQLite commits were appended to one whose sync had failed

**Found by** an independent tester (a model) of the stores.

**Symptom.** The disk failed writes for 1 s and the aggregator recovered. After a later power loss, 55 of 60 delivered
batches had no row. A reader during a restart had the same effect.

**Cause.** After an error the store closes all its connections. The next one recovers the WAL from the page cache, with
the failed commit, whose pages are clean and never reach the disk. The checkpoint that repairs this ran once for each
store, and was skipped if a reader made it busy.

**Fix.** The WAL counts as durable only while a connection that has made it so stays open, since no recovery can happen
meanwhile. If the checkpoint is busy, the next commit or claim writes the whole WAL again and syncs it, under the write
lock. Refusing writes until a checkpoint succeeds was rejected: a long report would stop all deliveries.

**Tests.** `SqliteFiles.ACommitAfterAFailedSyncIsDurable`, `ACommitAfterAFailedSyncIsDurableBesideAReader` and
`AClaimAfterAFailedSyncIsDurable`.

**Cost and limits.** One checkpoint or one rewrite of the WAL after each error. A claim in a process that has no open
store for that file rewrites the WAL each time.

## The checkpoint at opening

**Found by** an independent tester (a model) of the operator's tools: a corrupt ledger in 4 of about 900 rounds of failed writes, a
restart and a power cut. Plain SQLite did the same once in 350, so this cause is not proven to be the only one.

**Cause.** Opening checkpointed frames that only the page cache had. A power loss during that leaves some of their pages in the file.

**Fix.** The WAL is written again before that checkpoint, and before the one at a close; if that fails, there is none.

**Test.** `SqliteFiles.AWalIsNotCheckpointedBeforeItsFailedSyncIsRepaired`.

Another tester (a model) showed that an unreadable block after the last frame then failed every start. Only the valid frames are now
written again (`AnUnreadableBlockAfterTheLastFrameFailsNoCommit`).

**Cost.** One more write and sync of a remaining WAL at opening.
