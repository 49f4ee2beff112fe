# A deleted history went unnoticed without `--directory`

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** With `--receipts` and no `--directory`, a repeat was unflagged after `files.db` was deleted.

**Cause:** Only the spool was searched for signs of an earlier receiver, and a temporary spool is always new.

**Fix:** An existing receipt store is such a sign too.

**Tests:** In `tests/command/test_program_runs.py`:
`test_repeat_is_flagged_after_a_deleted_history_without_a_directory`.

**Cost and limits:** Without `--directory`, a receipt directory that is deleted whole while `receive` is stopped looks
like a first start.
