# A drain exited with 0 after a rejection

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** An outbox had one file with two values of `--header`. The drain printed `delivered` and `rejected`, then
`complete: true`.

**Cause:** Any delivery of a file's identity cleared every failure of that identity.

**Fix:** Failures are tracked for each attempt. A delivery clears no attempt that is known to have other headers, and no
rejection other than that of a lost partial file.

**Tests:** In `tests/command/test_outcomes.py`: `test_delivery_does_not_hide_a_rejection_of_the_same_file`.

**Cost and limits:** `undelivered_files` counts each failed attempt of an earlier run, as the printed lines do.
