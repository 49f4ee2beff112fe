# An unread standard output stopped the receiving program

**Found by:** An independent tester (a model) of the command.

**Symptom:** Delivery stopped once the pipe was full, and SIGTERM had no effect.

**Cause:** The program inherited the receiver's standard output.

**Fix:** Its output goes through the receiver's bounded backlog, at the reader's pace unless one write takes over a
second.

**Tests:** In `tests/command/test_program_runs.py`: `test_unread_standard_output_does_not_stop_the_program`.

**Cost and limits:** The program's standard output is never a terminal. Beyond 16 MiB of backlog it is dropped, and
`receive` exits with 1.
