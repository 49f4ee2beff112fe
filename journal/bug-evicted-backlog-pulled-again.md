# Retries and expiries transmitted a whole evicted backlog again

**Found by** an independent tester (a model) of recorded histories.

**Symptom.** With 100 MB behind a failing or deferred ordered message, unordered messages waited 30 s or for ever.

**Cause.** A due ordered message was pulled together with everything behind it, which was then evicted again. The cancellation of
any evicted message pulled all of them, due or not.

**Fix.** A message that has been released for 5 s is pulled alone. Its successors stay blocked, and follow once it has a verdict or
the application has held it for 2 s. A cancelled message only leaves the evicted set.

**Tests.** `EvictedBacklogTest`.

**Cost.** After such a retry succeeds, its successors take up to 100 ms and a round trip longer.
