# A Go receiver acknowledged a report whose handler had panicked

**Found by** an independent tester (a model) of the clients.

**Symptom.** `HandleEvent` panicked for one `EventOutboxBehind`, and returned for a later one of the same sender name. The first never came again.

**Cause.** The native acknowledgement covers each polled report of a sender and kind.

**Fix.** The module counts the reports that the handler has yet to get, omits an acknowledgement that would cover one, and repeats a failed report each second.
At a sender, `AcknowledgeReports` no longer covers a report whose handler has panicked, and `EventStorageDamaged` counts as a report.

**Test.** `TestAcknowledgementOmitsAReportWhoseHandlerHasPanicked` and `TestDamageReportComesAgainUntilItIsHandled` in `tests/go/acknowledgement_test.go`.

**Cost.** None.
