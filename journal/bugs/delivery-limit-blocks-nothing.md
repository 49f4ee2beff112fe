# A message at `max_delivery_count` committed after the one behind it

**Found by.** An independent tester (a model) of the stores.

**Symptom.** Message 1 reached the limit while the receipt writer was delayed, message 2 committed, and the consumer was
killed. After the restart message 1 succeeded: the order was 2, 1.

**Cause.** The message stopped blocking when its rejection was decided, not when that was stored.

**Fix.** It blocks until the write of its rejection has finished.

**Tests.** `ReleaseOrderTest.MessageAtTheDeliveryLimitBlocksUntilItsRejectionIsStored`. The oracle no longer excuses a
message at the limit.

**Cost.** The later messages wait for one write of the store.
