# A repeated import forgot a withdrawal

- **Found by** an independent tester (a model) of the clients, by reading.
- **Symptom.** After `import_legacy_receipts` was repeated, a stream's `through_tag` covered a message that had been cancelled since the
  first import, so `outbox_behind` would list it as settled.
- **Cause.** Folding old receipts cleared the row's first withdrawn sequence, whoever had set it.
- **Fix.** It keeps the value that the row had.
- **Test.** `Migration.ARepeatedImportKeepsALaterWithdrawal`.
- **Cost.** None.
