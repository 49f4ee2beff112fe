# Retries kept a partial file from expiring

**Found by:** An independent tester (a model) of the command.

**Symptom:** A killed sender's file had filled the disk, and outlasted `--partial-timeout` for ever.

**Cause:** The age is the modification time, which every retried write renewed, even a failing one.

**Fix:** A write that fails, or a retry that adds no data, restores the time. A run of the program renews it, so a file
that the program defers stays.

**Tests:** In `tests/command/test_partial_files.py`: `test_failing_writes_do_not_renew_the_timeout`.
