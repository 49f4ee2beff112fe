# With `--metrics`, the receiving program ignored SIGPIPE

**Found by:** An independent tester (a model) who checked earlier reports.

**Symptom:** A pipeline in the program never ended.

**Cause:** The HTTP server ignores SIGPIPE for the process, and the program inherited that.

**Fix:** The program starts with the default action for every signal.

**Tests:** In `tests/command/test_program_runs.py`: `test_program_ignores_no_signal`.
