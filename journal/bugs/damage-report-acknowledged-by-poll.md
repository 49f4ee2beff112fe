# A `storage_damaged` report was erased before the application had handled it

**Found by** an independent tester (a model) of the clients.

**Symptom.** A segment of an outbox was lost. A Java handler threw for the report, or a Go handler was behind at the close. 168 of 1,500 stored messages had no outcome, and were in no
report at the next start.

**Cause.** The poll that returned the event erased the stored report, also with `explicit_acknowledgement`. Go, Java and asyncio poll before their handlers run. The event queue
also dropped the event after 4,096 later ones.

**Fix.** `storage_damaged` is acknowledged like the rollback reports: by the next poll, or by `acknowledge_reports`. The outbox erases all its damage reports at once, so the
acknowledgement waits while a further one has not been polled. A full queue merges the event instead of dropping it.

**Test.** `AttachRuntimeTest.DamageReportComesUntilItIsAcknowledged` and `MergedEventTest.DamageReportSurvivesAFullQueue`.

**Cost.** A program that never acknowledges reports gets this one at each start.
