# A run that timed out deleted another run's partial file

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** While one run sent a file over a slow link, others sent it with `--timeout 500ms`. The first lost all three
attempts, and ended `rejected` with 1002.

**Cause:** A run counted as dead if it had written nothing during the aborted attempt, which can be shorter than the
interval between two parts.

**Fix:** A run that aborts its own attempt sets a nonzero offset in that part. If another stream has written the file,
the receiver deletes it only after 30 s without a new part. An abort for an earlier run of the outbox has offset 0 and
is handled as before.

**Tests:** In `tests/command/test_partial_files.py`: `test_run_that_stops_leaves_the_file_to_a_slower_run`.

**Second fix:** A run whose parts were over 30 s apart still lost an attempt, and so did any silent run when an outbox
aborted an earlier run's attempt. That abort now names the earlier run's stream, and the 30 s apply only on a full disk.
The tests are in `tests/command/test_aborts.py`.

**Cost and limits:** A killed run cannot be told from a paused one, so after a kill and an interrupted rerun the partial
file stays for `--partial-timeout`, as after the kill alone. A receiver that restarts forgets who wrote a file.
