# The audit log lists no gap after a restore or a run without it

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** Three files were delivered, and `inspect` gave two records and no gap. The log had been restored from a backup before the third, or the second
was sent without `--audit`. Deleting the newest segment of a stopped endpoint does the same.

**Cause.** `find_gaps` takes the time between a close and the next opening for complete. The log alone cannot tell.

**Fix.** None was tried. [The manual](../../docs/audit-log.md) now states the limit.

**Tests.** `test_restored_audit_log_lists_no_gap` and `test_run_without_audit_log_lists_no_gap`, both expected failures.
