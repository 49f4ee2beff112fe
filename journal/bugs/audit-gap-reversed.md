# A gap of the audit log ended before it began

**Found by** an independent tester (a model) of the core, with power losses and steps of the clock.

**Symptom.** A gateway was killed before its log had synced an outcome, and restarted with a clock that was 5 s behind. The `crash` gap was reversed, so no gap covered that outcome.

**Cause.** A gap began at a time of one run's clock, and ended at a time of the next run's.

**Fix.** A reversed gap has no end, because nothing bounds the earlier clock any more.

**Test.** `AuditFiles.ACrashGapCoversTheLostRecordsIfTheNextStartHasAnEarlierClock`.

**Limit.** A step that leaves the gap's bounds in order gives the same files as an earlier crash and restart without a step, so it cannot be detected.
