# A restored spool was booked again without a flag

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A raw gateway was restored from a backup with 2,000 files, of which 1,022 were in the outbox. The other 978 were booked again without a flag.

**Cause.** Resubmissions were flagged only by a tag ceiling, and the tags of `send` are hashes.

**Fix.** Without increasing tags, only the application knows when its resubmissions end. With `explicit_acknowledgement`, a directory outbox therefore flags every message from `outbox_behind` until that report is acknowledged.
The report is stored, so the flags survive a restart. `send --raw` and `send --group` acknowledge it once each input that was waiting has an outcome. A drain without inputs does not.

The header `pullwire-repeat` was no option: a SQL consumer refuses it, so files that had never been sent would have stayed in the spool.

**Cost and limits.** A new outbox under a known sender name is behind too, so its first files are flagged. So are new files that arrive before the last restored one has an outcome.
If the restored files are passed to several runs without `--watch`, only the first run flagged them, which was [fixed later](later-run-unflagged.md).

**Tests.** `RestoredSpoolTest` in `tests/command/test_copied_gateway.py`, and `TagsThatDoNotIncreaseAreFlaggedUntilAnExplicitAcknowledgement`. The simulator does not cover this rule.
