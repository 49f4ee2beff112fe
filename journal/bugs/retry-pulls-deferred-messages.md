# One retry pulled every deferred message again

**Found by** an independent tester (a model) of the core.

**Symptom.** With 12 MB deferred for an hour under a quota and a rate cap, healthy messages waited 23 s.

**Cause.** All evicted messages had one due time, and a revocation made the sender transmit everything behind it.

**Fix.** Each evicted unordered message has its own due time. The window lists up to 256 ranges that the receiver does not need
again; earlier builds ignore them. With 16, scattered retries still pulled deferred messages. One pull now takes at most 128
runs of unordered messages, so that the list covers the gaps between them.

**Tests.** `SiblingTest.DueMessageIsPulledWithoutTheOtherEvictedOnes` and `EvictedBacklogTest.RetriesBetweenDeferredMessagesPullOnlyThemselves`.

**Cost.** More runs that are due together take several pulls, at least 100 ms apart. The one pull of an ordered backlog is not
divided, so beyond 256 gaps it transmits the deferred messages in them once more.
