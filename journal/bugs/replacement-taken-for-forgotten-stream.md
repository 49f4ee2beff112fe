# A backup took its replacement's stream for one that it had forgotten

- **Found by** the simulator, seed 13036293.
- **Symptom.** An outbox and the store were wiped, and the replacement delivered. A backup of the outbox from after over 8 starts then got no `outbox_behind`.
- **Cause.** The replacement's stream ended below the backup's first listed one, like its own first streams in an early backup of the store. An outbox kept no id of those.
- **Fix.** The attach state keeps 4 bytes of the ids of the first 256 finished streams, since a replacement begins at sequence 0. If the store has a receipt of no listed stream,
  one that ends among their sequences with another id raises the report.
- **Test.** `ForgottenStreamTest`, with and without the wipe.
- **Cost.** Up to 1.3 KB in each connection's attach state. Earlier builds skip it.
- **Remaining.** The report is still missed if the replacement has delivered more messages than those streams had and fewer than the backup no longer lists, or if an earlier build
  made the first starts, or if the outbox [has had a report](predecessor-taken-for-replacement.md). The ids also end at a stream that no attach has listed as finished. Keeping every id would make the state grow for ever.
  Reporting every such stream would give a false report after each restore of an old store. Stream ids that name their outbox are untried.
  `KnownAttachIssue.RestoreAfterWipingBothEndsIsNotReported`.
