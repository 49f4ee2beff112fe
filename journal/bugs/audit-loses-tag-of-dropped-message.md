# The audit record of a dropped message had no tag

- **Found by** an independent tester (a model) of the bindings.
- **Symptom.** Queued messages expired while their sender was paused. The receiver's records had tag, size and `delivery_count` 0.
  So had the record of a message that was evicted and then cancelled.
- **Cause.** The receiver frees an expired or evicted delivery, and its later cancellation was recorded as that of a message that never arrived.
- **Fix.** With an audit log, the connection keeps those fields and the queue time of each discarded delivery, until it arrives again or has a verdict.
- **Test.** `RecordedOutcomes.CancellationOfAnEvictedMessageHasItsTagSizeAndDeliveryCount`.
- **Cost.** About 100 bytes for each such message, outside `memory_budget`.
- **Remaining.** The fields last for one ownership. If that ends before the cancellation arrives, the record still has tag 0.
