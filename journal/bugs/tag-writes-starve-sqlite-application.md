# Tag writes kept SQLite's write lock from the application

**Found by** an independent tester (a model) of the clients.

**Symptom.** At 500 tagged messages a second and syncs of 10 ms, an aggregator's own transactions waited seconds, or
failed with "database is locked".

**Cause.** Each write of tags began as the previous one ended, and SQLite's busy handler polls only every 100 ms.

**Fix.** After a write of only tags, the next one waits as long as that commit took, up to 120 ms.

**Tests.** `SqliteFiles.ATagWriteLeavesTheLockFreeForAsLongAsThePreviousOneHeldIt`.

**Cost and limits.** In the tester's case the median latency fell from 2 s to 0.12 s. It was 0.02 s before tags were
stored.

## Writes of verdicts

An independent tester (a model) of the clients showed the same with one sender's expiries: another gateway's median latency was 1 to
2.7 s instead of 0.05 s. A write of verdicts that closely follows another now shares the pacing of the tag writes
(`SqliteFiles.ConsecutiveWritesOfVerdictsLeaveTheLockFree`). Under a steady load, that delays the outcome of a `consume()` by about one
more sync. Claims and the consumer are not paced.
