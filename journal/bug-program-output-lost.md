# A file was confirmed although its program's output was lost

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** With `receive -- cat | importer`, files were `delivered` and removed after the importer had exited. When it
paused for 4 s, 20 of 36 MiB were lost.

**Cause:** The program's output went into the backlog of result lines, which hides write errors, drops text beyond 16
MiB and ends with the process.

**Fix:** That output has no backlog. A file is confirmed once its output is written, and retried with a flag if a write
fails or a stop finds the reader blocking. A pipe is enlarged to 1 MiB, which survives a kill.

**Tests:** In `tests/command/test_program_runs.py`: `test_file_whose_output_is_blocked_at_a_stop_is_not_confirmed`,
`test_file_whose_output_has_no_reader_is_not_confirmed`. `test_unread_standard_output_does_not_stop_the_program` now
expects status 0, because nothing is lost.

**Cost and limits:** With finite memory, an output that is never read must either stop delivery or lose confirmed data.
So delivery waits once the pipe is full; only the result lines of `receive` are dropped. What the pipe holds when its
reader exits is lost, as in any pipeline. A failed write also retries the files of programs that run at the same time.
