# A restored outbox heard `unknown` after 128 later rejections

- **Found by** an independent tester (a model) of the documented limits.
- **Symptom.** Nine delivered messages and a rejected one were `unknown` for a backup.
- **Cause.** Trimming keeps a stream row small, and deleted the verdicts.
- **Fix.** A durable store moves them to verdict pages, which only the attach of a restored outbox reads. One attach takes up to
  131,072 runs from them. A store in memory still forgets.
- **Test.** `KeptReceipts.DurableStoreKeepsTrimmedVerdictsUntilAPurge`. `ARowStaysSmallBehindAHeldMessage` now checks the row
  itself, and that no outcome is forgotten.
- **Cost.** A durable store grows with every rejection and cancellation, until a purge.
