# `send --outbox` acknowledged outcomes that it had not written

**Found by:** An independent tester (a model) who followed up other testers' leads.

**Symptom:** Standard output was a full pipe. After a kill, no run reported the rejection, and the drain exited with 0.

**Cause:** The acknowledgement followed after 100 ms whether or not the line was written.

**Fix:** Without `--watch`, the completions that decide a file are acknowledged only once its line is written. A failed
write ends the run.

**Tests:** In `tests/command/test_outcomes.py`: `test_outcome_behind_a_full_pipe_is_reported_by_the_next_run`,
`test_outcome_that_could_not_be_written_is_reported_by_the_next_run`.

**Cost and limits:** An unread standard output stops such a run after one send buffer. `--watch` goes on, as documented;
its failed sources stay.
