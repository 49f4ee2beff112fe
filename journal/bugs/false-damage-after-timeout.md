# A `send` that had timed out was reported as damaged after a restart

- **Found by** a developer (a model) of the attaches, in one of 500 recorded histories under random faults.
- **Symptom.** `storage_damaged` named a message that was never accepted. Nothing was lost.
- **Cause.** A recovered withdrawal enters the send queue already cancelled, so it never counts as acknowledged. When the sender unloaded
  later payloads to reload an earlier one, it listed the withdrawal as a payload to read again, and the outbox has none.
- **Fix.** A cancelled message is never listed as a missing payload. That also covers one that was loaded as damaged.
- **Test.** `OutboxSchedulerTest.ReloadingPayloadsReportsNoDamageForARecoveredWithdrawal`.
- **Cost.** None.
