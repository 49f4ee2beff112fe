# Two expired messages dropped the whole queue of their connection

**Found by.** An independent tester (a model) of the fixes to the core.

**Symptom.** With their sender paused, an expired unordered message and an expired ordered one kept the complete unordered
messages behind them from being handed over.

**Cause.** [An earlier fix](expired-message-drops-queue.md) still dropped the whole queue if any message was evicted,
as the first expired one was.

**Fix.** That path, which also cuts a long queue, drops only the messages that are ordered behind an evicted one.

**Tests.** `QueuedExpiryTest.SeveralExpiredMessagesDropNoUnorderedOne`.

**Cost.** None.
