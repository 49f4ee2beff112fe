# One expired message dropped the whole queue of its connection

**Found by.** An independent tester (a model) of the fixes to the receiver's queues.

**Symptom.** With its sender paused, one expired unordered message left 1 of 50 other messages to be handed over.

**Cause.** The new expiry at the receiver used the path of a revoked release, which dropped every queued message.

**Fix.** A dropped release takes only the messages that are ordered behind it.

**Tests.** `QueuedExpiryTest.ExpiredMessageDelaysOnlyWhatIsOrderedBehindIt`.

**Cost.** None.
