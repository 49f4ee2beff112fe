# Files that `send` had not opened got no line

**Found by:** An independent tester (a model) of the command.

**Symptom:** A run that timed out printed 16 lines for 40 files.

**Cause:** Waiting inputs were only counted.

**Fix:** Each is printed as `not_sent`.

**Tests:** In `tests/command/test_outcomes.py`: `test_file_that_was_never_opened_gets_a_line`.
