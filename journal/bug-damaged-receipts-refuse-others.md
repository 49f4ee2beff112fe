# Small damage to receipts refused other senders, also after a purge

- **Found by** independent testers (models) of operations and of the documented limits.
- **Symptom.** One bit in `receipts.pages` refused 3.5% of all later starts. A damaged row of one unnamed outbox refused another.
  A purge did not cure a damaged stream without a receipt.
- **Cause.** Every damaged row that an attach read refused it, and every key in a damaged page reads as damaged.
- **Fix.** A damaged row is replaced if it is that of a start's new stream, or if the connection has no row, as after a purge. An
  unnamed outbox goes on without a damaged unlisted row: the tag row flags its resubmissions, the receiver gets `storage_damaged`,
  and an outbox that was not the last owner's gets `outbox_behind`. A damaged page of connection rows still refuses the names in
  its range.
- **Test.** `KeptReceipts.Damage*` and `KeptReceipts.PurgeEndsTheRefusalForAStreamWithoutAReceipt`.
