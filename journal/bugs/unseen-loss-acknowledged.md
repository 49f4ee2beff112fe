# An acknowledgement erased a report that the application had not got

- **Found by** an independent tester (a model) of operations.
- **Symptom.** A second outbox attached while the first one's loss was reconciled. Its 77 lost messages were never reported.
- **Cause.** The call acknowledged every report of the sender name.
- **Fix.** It covers those that `poll_events` has returned.
- **Test.** `ResubmissionTest.AcknowledgementCoversOnlyPolledReports`.
- **Cost.** An application must poll the event before it can acknowledge it.
