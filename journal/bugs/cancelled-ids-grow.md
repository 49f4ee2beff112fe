# Cancellations behind a deferred message grew the receiver's memory without bound

- **Found by** an independent tester (a model) of recorded histories.
- **Symptom.** While one unordered message was deferred, each queued message of its connection that expired or was cancelled cost 64 bytes outside `memory_budget`.
- **Cause.** The ids for `Message::is_cancelled` were erased only below the sender's first pending message.
- **Fix.** An id is erased when its verdict is stored, after which no application holds the message.
- **Test.** `EvictedBacklogTest.CancellationsBehindADeferredMessageLeaveNoState`.
- **Cost.** One more uncontended lock for each outcome below the connection's latest cancellation.
