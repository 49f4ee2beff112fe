# Messages released with a delay starved all newer ones

**Found by.** An independent tester (a model) of the receiver.

**Symptom.** With 20 ms per attempt, 12 messages that were released with 100 ms kept a healthy gateway's messages out
for good.

**Cause.** Only messages that had failed twice took turns with new ones, and `release(delay)` counts no failure. Such a
message returned to the head of the queue.

**Fix.** From its third hand-over on, every message waits for a retry turn. A turn is one batch, and alternates with a
batch of newer messages.

**Tests.** `DeliveryQueueTest.DelayedReleasesTakeTurnsWithNewMessages`.

**Cost.** Retries come later while the application is saturated.
