# A killed receiver's program overlapped its repeat

**Found by:** An independent tester (a model) who checked the documented limits.

**Symptom:** A program that looks flagged files up imported one twice, because its first run had not ended when the
repeat looked.

**Cause:** The program outlives a killed receiver, and the next receiver did not know of it.

**Fix:** The program inherits an `flock` on `.locks/<sender>`, which has its process id. While that process lives, the
sender's files are retried; its background processes do not count. A receiver without `--directory` takes such locks
over from the abandoned spool of one with the same working directory and addresses. The audit's exemption for late
programs is gone.

**Tests:** In `tests/command/test_program_runs.py`: `test_repeat_waits_for_the_program_of_a_killed_receiver`,
`test_repeat_waits_for_the_program_of_a_killed_receiver_without_a_directory`,
`test_background_process_of_the_program_delays_no_file`.

**Cost and limits:** A program that never ends now stops its sender across restarts, until it is killed.
