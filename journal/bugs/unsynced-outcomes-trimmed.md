# Verdicts became `unknown` after a slow disk, a reconnect and a kill

- **Found by** an independent tester (a model) of the outbox.
- **Symptom.** 743 of 1,000 settled messages had `unknown` as their only outcome.
- **Cause.** An attach confirms outcomes that are only in memory, and the store trimmed by that.
- **Fix.** Only a first attach, whose outcomes come from the disk, trims.
- **Test.** `KeptReceipts.OnlySyncedOutcomesAreTrimmed`.
