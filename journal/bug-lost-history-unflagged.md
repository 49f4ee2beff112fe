# A repeat was unflagged after the file history was lost

**Found by:** An independent tester (a model) who checked the documented limits.

**Symptom:** After `.receipts` was deleted, or after a restart without `--directory`, the program ran twice with one id
and `PULLWIRE_REDELIVERED=0`.

**Cause:** A missing record meant that the file was new.

**Fix:** A history in memory, or one that is created where files have been received before, notes when it began (the new
table `gaps`). The `pullwire-source` header states since when the file's version exists, and an older file is flagged.
The header also has the sender's clock, which corrects one that is ahead. After a lost `files.db`, a file without the
header is flagged for 90 days.

**Tests:** In `tests/command/test_program_runs.py`: `test_file_older_than_a_replaced_history_is_flagged`,
`test_file_older_than_a_history_in_memory_is_flagged`, `test_history_and_transfer_of_the_previous_release_continue`.

**Cost and limits:** Without `--directory`, the first hand-over of a file that is older than the process is flagged.
Still unflagged: a raw file, or one from an older sender, after a restart without `--directory`; a repeat after the
whole directory was deleted while `receive` was stopped; and one after an older `files.db` was restored.
