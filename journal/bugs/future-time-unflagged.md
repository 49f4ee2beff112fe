# A repeat with a future modification time was unflagged

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** A file whose modification time was an hour ahead was sent, renamed and renamed back. After a lost history,
its repeat had no flag.

**Cause:** The change time stood in for a modification time in the future. A rename advances it, and keeps the file's
identity.

**Fix:** The modification time counts only if it equals the change time, as after a write. Otherwise the creation time
does.

**Tests:** In `tests/command/test_program_runs.py`:
`test_renamed_file_with_a_future_time_is_flagged_after_a_lost_history`.

**Cost and limits:** A file that is older than the history, and was rewritten in place and then renamed, is flagged.
Without creation times, a modification time that is later than the change time is always flagged, and an earlier one is
trusted.
