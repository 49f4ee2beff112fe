# A retry waited for minutes behind a slow pull

**Found by** the simulator, in seed 970044996.

**Symptom.** A released message had no outcome 60 s after the last fault. Its gateway had a rate cap of 4,096 bytes/s, and an unordered message far back in its backlog.

**Cause.** An evicted ordered message that has failed for 5 s lets a waiting unordered message go first, until the current pull is complete. That pull could cover the whole backlog, and nothing limited the wait while bytes kept arriving.

**Fix.** The retry yields for at most 20 s after it is due. Not yielding at all would starve the unordered message behind one that always fails.

**Tests.** `EvictedBacklogTest.RetryDoesNotWaitForTheWholeOfASlowPull`, and the seed.

**Cost.** Such a connection transmits its failing message once in 20 s.
