# A program that closed its descriptors overlapped its repeat

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** After a kill of the receiver, a program that closes inherited descriptors ran twice at once, and imported a
file twice.

**Cause:** The recorded process was checked only while the inherited lock was held.

**Fix:** The lock file also has the boot id and the start time of the process, so that it is recognized without the
lock, and a reused process id is not.

**Tests:** In `tests/command/test_program_runs.py`: `test_repeat_waits_for_a_program_that_closes_its_descriptors`,
`test_process_that_has_reused_the_id_of_a_program_delays_no_file`.

**Cost and limits:** Only the lock protects a program whose receiver is killed between its start and that record, or one
that /proc hides.
