# New messages of a restored outbox got the discarded run's verdicts

- **Found by** an independent tester (a model) of recorded histories.
- **Symptom.** With a slow store, nine consumed messages were reported as `not_delivered`.
- **Cause.** The ownership continued while verdicts without a hand-over were being written. They were then reported to the new attachment by
  sequence alone, which the restored outbox had given to a new stream.
- **Fix.** A verdict is reported only for the sequences that the attachment lists for its stream.
- **Test.** `LostRecordTest.NewMessageOfARestoredOutboxGetsNoVerdictOfTheDiscardedRun`.
