# Relaying the programs' output stopped other senders and repeated runs

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** While one run filled an unread standard output, another sender's run that printed nothing was not
confirmed. With standard output on a full disk, a program that exited with 0 ran 19 times in 10 s for one file.

**Cause:** All runs wrote to one pipe, which `receive` copied to its standard output. Each run waited for that copy, and
was retried if any write failed.

**Fix:** The relay and the enlargement of the pipe are removed. The program inherits the descriptor, as at `6d4566f`, and
its exit status alone decides the outcome.

**Tests:** In `tests/command/test_program_runs.py`:
`test_unread_standard_output_blocks_only_its_writer_and_loses_nothing`,
`test_exit_status_zero_confirms_although_standard_output_fails`.

**Cost and limits:** The first SIGTERM again waits for [a blocked program](unread-output-stops-program.md).
