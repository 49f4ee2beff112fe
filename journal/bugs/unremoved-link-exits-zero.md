# `send --remove LINK` left the file and exited with 0

**Found by:** An independent tester (a model) of the command.

**Symptom:** The delivered file stayed, with only a warning.

**Cause:** That reason for staying was not counted.

**Fix:** Every reason is an error.

**Tests:** In `tests/command/test_outcomes.py`: `test_symbolic_link_that_is_not_removed_is_a_failure`.
