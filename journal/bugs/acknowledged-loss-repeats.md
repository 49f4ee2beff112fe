# An acknowledged `receipts_lost` returned at each start

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A named outbox in memory got the same report after every restart.
- **Cause.** Only a later attach of the same process carried the acknowledgement, and nothing started one.
- **Fix.** Every connection status carries it from then on, also the one that closes the session, and the receiver removes the report from the store.
- **Test.** `LostRecordTest.LossIsReportedToAnOutboxInMemoryUntilItIsAcknowledged` and `test_acknowledged_loss_does_not_return_to_an_outbox_in_memory`.
- **Cost.** One commit per report. If the sender ends before a status arrives, the report comes once more.
