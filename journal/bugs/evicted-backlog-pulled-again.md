# Retries and expiries transmitted a whole evicted backlog again

**Found by** an independent tester (a model) of recorded histories.

**Symptom.** With 100 MB behind a failing or deferred ordered message, unordered messages waited 30 s or for ever.

**Cause.** A due ordered message was pulled together with everything behind it, which was then evicted again. The cancellation of
any evicted message pulled all of them, due or not.

**Fix.** A message that has been released for 5 s is pulled alone. Its successors stay blocked, and follow once it has a verdict or
the application has held it for 2 s. A cancelled message only leaves the evicted set.

**Tests.** `EvictedBacklogTest`.

**Cost.** After such a retry succeeds, its successors take up to 100 ms and a round trip longer.

**Regression,** found by a developer (a model) of attaches with seed 13018133. The successors in memory waited for ever for the retry of a sender
that had gone. They are now freed once it is detached (`SuccessorsOfADeadSendersRetryAreFreed`).

**Second regression,** found by an independent tester (a model) of this fix. Successors that had arrived after the eviction filled the
`memory_quota`, and the lone message was never admitted. Its pull now evicts them. If it still has no memory after 2 s, everything is pulled as before
(`SuccessorsThatFillTheQuotaDoNotExcludeTheRetry`).

**Open** (`SlowFailurePullsBacklog`). A hold time that grows with each slow failure was considered, and not built. An application that holds a message for 3 s
and releases it because its database timed out looks like one that does so because the rest of its batch did not come. Once the hold time had passed 3 s,
the second would never get its successors.
