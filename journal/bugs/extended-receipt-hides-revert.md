# A receipt that was extended over later messages hid a memory revert

**Found by:** an independent tester (a model) of [the fingerprints](reverted-sender.md).

**Symptom:** A reverted sender heard `delivered` for two new messages that never arrived. The receiving application had committed a batch with the receipt of its
first message, and had restarted.

**Cause:** A receipt carries the fingerprint of one message. The verdicts after it had none, so an attach found nothing that differed.

**No exact answer exists.** Execution 1: the receiver commits such a receipt for messages 1 to 3 and crashes; the acks of 2 and 3 are lost. Execution 2: the sender is reverted to the time after
message 1, and sends two others with the same tags. Each sender has two messages without an ack, and the stores are equal. Sending them again would repeat the effect in
execution 1, and `delivered` is false in execution 2.

**Fix:** The attach reply names the verdicts after a stream's last stored fingerprint. Those messages end as `unknown`, unless an ack has followed them, the receiver still has
a later fingerprint in memory, or the outbox is a copy.

Two other designs were rejected. Refusing such a receipt would stop an application of 6d4566f at its upgrade. A token with the fingerprint of the batch's last message would unlink the chain for every
application, and so lose its samples.

**A regression,** found by an independent tester (a model) of this fix: a sender that had all acks closed and started again, while a pause of 2 s made the receiver drop its state. Four
consumed messages ended as `unknown`, since the acks were known only in memory. A close now stores that, unless an unverified recovered message is still pending.
`AcknowledgedMessagesAreDeliveredAfterAClose`

**A gap,** found by the same tester with QEMU: the sender's disk stalled before it had those `unknown` outcomes, a later message was committed, and the sender was killed. That message's fingerprint
then verified the earlier verdicts, which became a false `delivered`. The sender now syncs the unverified sequences before it transmits. `LaterMessageVerifiesNoVerdictAfterASecondKill`

**Test:** `ExtendedReceiptTest`, `ExtendedReceiptRestartTest`.

**Cost:** An application that extends the first receipt of a batch can cause `unknown` for consumed messages without any revert: if the sender was killed, missed the acks or closed with a recovered backlog, and
the receiver has lost its state of the connection. Extending the last message's receipt avoids that; the consumers and the examples extend none. One reply parameter, which earlier builds ignore; no store write. One more outbox commit when a sender closes with acknowledged, pending messages.
