# The audit log said `delivered` for messages that were never handed over

- **Found by:** an independent tester (a model) of the receiver.
- **Symptom:** After a takeover, the former owner's log had `delivered` for its queued messages, which the new owner rejected.
- **Cause:** A delivery that the ownership check returned as fenced took the path of a settled one, with the default verdict.
- **Fix:** A fenced delivery is discarded without a record.
- **Test:** `RecordedOutcomes.FencedMessageThatWasNeverHandedOverHasNoRecord`.
- **Cost:** None.
