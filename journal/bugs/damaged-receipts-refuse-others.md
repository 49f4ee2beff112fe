# Small damage to receipts refused other senders, also after a purge

- **Found by** independent testers (models) of operations and of the documented limits.
- **Symptom.** One bit in `receipts.pages` refused 3.5% of all later starts. A damaged row of one unnamed outbox refused another.
  A purge did not cure a damaged stream without a receipt.
- **Cause.** Every damaged row that an attach read refused it, and every key in a damaged page reads as damaged.
- **Fix.** A damaged row is replaced if it is that of a start's new stream, or if the connection has no row, as after a purge. An
  unnamed outbox goes on without a damaged unlisted row: the tag row flags its resubmissions, the receiver gets `storage_damaged`,
  and an outbox that was not the last owner's gets `outbox_behind`. Each page is now written twice, and one that lacks an intact
  second copy is rewritten with a later commit. If both copies are damaged only in values, which the page's CRC proves, only those rows are lost. Taking every
  row with a valid checksum would have accepted a block of an earlier page.
- **Test.** `KeptReceipts.Damage*` and `KeptReceipts.PurgeEndsTheRefusalForAStreamWithoutAReceipt`; `ReceiptDirectory.DamageTo*` and
  `Migration.PagesWithOneCopyGetASecond`. They replace the finder's script `damaged_page_refuses_other_senders`, which cannot run because
  it expects the row only once in the file. Adapted to two copies, that script holds with a flipped bit in one copy and in both.
- **Cost.** `receipts.pages` and its writes double. Damage to keys in both copies still costs the whole page.
