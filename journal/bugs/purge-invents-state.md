# A purge discarded unsettled messages and hid later ones

- **Found by** an independent tester (a model) of operations.
- **Symptom.** 50 messages that were never handed over ended as `unknown`. After a purge, a wiped outbox was not reported. A name
  that was retired before an upgrade was not purged.
- **Cause.** The tombstone was one run over the gaps, and kept `settled_end`, which stands for an index row. Only an attach
  migrated a name.
- **Fix.** A purge migrates first, forgets only existing verdicts, and resets `settled_end`. It keeps the tag rows, and deletes a
  damaged horizon row.
- **Test.** `KeptReceipts.PurgeForgetsOnlyVerdictsAndHidesNoLaterOne`, `EarlierRows.PurgeIncludesANameThatWasNotMigrated`.
