# Unused tags were flagged after an upgrade of the store

- **Found by** an independent tester (a model) of the attach fixes.
- **Symptom.** A name had used only the tags 1000 to 1002, and tag 5 was flagged.
- **Cause.** The range of every stream from before the tag row began at 0.
- **Fix.** It begins at the stream's lowest tag if the store has the tag of every message, and has evicted no stream of the name.
- **Test.** `KeptReceipts.UpgradeFlagsFromTheLowestTagOnlyIfEveryTagIsKnown`.
- **Remaining.** A merged receipt has only its last tag. The tags 5, 1001, 1002 and the tags 1000, 1001, 1002 then leave the same store, and an
  outbox that has lost them has the same state too. A later 5 is a repeat after the first and new after the second, so both are flagged.
