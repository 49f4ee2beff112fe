# A configured program was relative to the working directory

**Found by:** An independent tester (a model) of the command.

**Symptom:** `program = ["./import"]` was not found under systemd, and was retried for ever.

**Cause:** Only options of the kind PATH were resolved against the file's directory.

**Fix:** So is the first element of `program`, if it has a `/`. Its arguments stay as they are.

**Tests:** In `tests/command/test_program_runs.py`: `test_program_path_is_relative_to_the_configuration`.
