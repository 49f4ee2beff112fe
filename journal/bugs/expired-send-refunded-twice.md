# A send that expired and then timed out stopped its connection

**Found by:** an independent tester (a model) of the outbox.

**Symptom:** Later messages were stored and never sent, and `buffered_bytes` was near 2^64.

**Cause:** The expiry and the withdrawal each refunded the charge of the message, so the window underflowed.

**Fix:** Both go through `CancellationTracker::stop_message`, which refunds once.

**Test:** `OutboxSchedulerTest.MessageThatExpiresAndIsThenWithdrawnLeavesTheWindowOpen` and
`AnyOrderOfExpiryCancellationAndWithdrawalRefundsAMessageOnce`.

**Cost:** None.
