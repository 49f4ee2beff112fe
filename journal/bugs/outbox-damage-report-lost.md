# The report of lost messages did not survive a restart

**Found by:** an independent tester (a model) of the outbox.

**Symptom:** With a segment missing and a kill before `poll_events`, 84 of 300 stored messages got neither a completion nor a
report.

**Cause:** The ranges were only in the event, while the records that erased the messages were committed at once.

**Fix:** The ranges are committed no later than those records, reported at each `connect`, and erased once the event has been
polled.

**Test:** `OutboxSchedulerTest.LostMessagesAreReportedAtEachStartUntilTheEventIsTaken`.

**Cost:** A new record type, 22. It appears only after damage, and 6d4566f refuses a journal that has it.
