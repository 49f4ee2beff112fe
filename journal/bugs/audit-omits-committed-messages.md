# The audit log omitted a message whose commit was in doubt

- **Found by:** an independent tester (a model) of operations.
- **Symptom:** A database connection broke during a `COMMIT` that succeeded. The sender heard `delivered`, but the receiver's log had neither a record nor a gap, and `consumed_messages` was one short.
- **Cause:** Only a settlement by the application was recorded, not a verdict that the lookup after a release found in the store.
- **Fix:** A found verdict is recorded and counted. If the ownership ends before the lookup, the record says `unknown`. A `close` that times out leaves the log unclosed, which is a gap.
- **Test:** `RecordedOutcomes.ReleasedMessageWithACommittedReceiptIsRecordedAndCounted` and the cases after it.
- **Cost:** None.
