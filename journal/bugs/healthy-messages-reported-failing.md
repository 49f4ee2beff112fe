# Messages behind a failing one were reported as `delivery_failing`

- **Found by:** an independent tester (a model) that checked recorded histories.
- **Symptom:** With a consumer, one failing ordered message caused thousands of events for messages that had never failed, enough to fill the event queue.
- **Cause:** The consumer releases what waits behind the failing message, and the event followed the count of hand-overs.
- **Fix:** The event follows a count of releases that omits those with a delay of 0 behind an earlier released message. Counting only releases without a delay was rejected: it would hide a message that always gets `release(delay)`.
- **Test:** `FailingReport.NamesOnlyTheMessageThatTheOthersWaitFor`.
- **Cost:** None.
