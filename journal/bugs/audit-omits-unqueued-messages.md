# The receiver's audit log omitted messages that it never queued

- **Found by:** a review (by a model) of the documented limits.
- **Symptom:** A message that was too large, had an unknown header or was cancelled in transit had no record at the receiver, and the log listed no gap.
- **Cause:** Records were made only from queued deliveries.
- **Fix:** Each of these verdicts gets a record. Its tag is 0 if the verdict came without the message's first packet, since neither a list of sizes nor a cancellation carries the tag.
- **Test:** `RecordedOutcomes.ReceiverRecordsMessagesThatItNeverQueued`.
- **Cost:** None.
