# A hangup was lost behind a pending `pullwire reload`

**Found by:** An independent tester (a model) who followed up other testers' leads.

**Symptom:** The truncated pipe was published and `delivered`.

**Cause:** A hangup was recognised by the absence of reload tokens. Besides, the kernel merges two pending SIGHUPs of a
process, so a flag in the handler is not enough.

**Fix:** The handler records a plain SIGHUP by itself, and `pullwire reload` directs its signal at the main thread,
whose pending set is separate. Another signal number would end, or be ignored by, a running process of the previous
release.

**Tests:** In `tests/command/test_outcomes.py`: `test_hangup_is_not_merged_with_a_pending_reload`. It is skipped under
ThreadSanitizer, which defers signals and keeps one per number.
