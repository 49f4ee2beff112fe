# Naming an outbox ended an open `receipts_lost`

- **Found by** an independent tester (a model) that followed up leads.
- **Symptom.** The connection resumed, and nobody had acknowledged the loss.
- **Cause.** The report row's key has the outbox name.
- **Fix.** The attach that brings the name moves the row.
- **Test.** `ResubmissionTest.NamingKeepsAnOpenLossReport`.
