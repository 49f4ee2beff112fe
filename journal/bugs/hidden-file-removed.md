# `--remove` took files that were still being written under a hidden name

**Found by:** An independent tester (a model) of the command.

**Symptom:** A producer wrote `.batch.csv` and renamed it, as the manual advises. A `send --remove` in between sent and
deleted the first half.

**Cause:** Only `--watch` skipped names that start with `.`.

**Fix:** Every `--remove` skips them in directories, with a warning.

**Tests:** In `tests/command/test_only_copy.py`: `test_hidden_files_are_not_removed`.

**Cost and limits:** To remove such a file, name it as an argument.
