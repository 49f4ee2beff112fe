# A cancelled deferral kept a group on a hung member

**Found by.** An independent tester (a model) of the receiver.

**Symptom.** A message was deferred by an hour and expired after a second. When that member hung later, the connection
did not move.

**Cause.** `DeliverySource::retry_time` only rose, and until then the window says that the wait is the receiver's own
throttling.

**Fix.** The removal of the message that set it computes it again from the remaining ones.

**Tests.** `DeliveryQueueTest.RemovedMessageNoLongerCountsInTheRetryTime`.

**Cost.** One pass over the delayed messages for such a cancellation.
