# An unread standard output stopped the receiving program

**Found by:** An independent tester (a model) of the command.

**Symptom:** Delivery stopped once the pipe was full, and SIGTERM had no effect.

**Cause:** The program inherited the receiver's standard output.

**Fix:** Its output goes through the receiver, which enlarges a pipe to 1 MiB and stops waiting for the reader after a
signal. A first fix, with a backlog that dropped output, [lost data](bug-program-output-lost.md).

**Tests:** In `tests/command/test_program_runs.py`: `test_unread_standard_output_does_not_stop_the_program`.

**Cost and limits:** The program's standard output is never a terminal. Once the pipe is full, delivery waits.
