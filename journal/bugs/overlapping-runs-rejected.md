# Overlapping runs deleted each other's partial file

**Found by:** An independent tester (a model) of the command.

**Symptom:** Of three overlapping sends of one file, two ended `rejected` with 1002, without any fault.

**Cause:** All runs share one partial file, and the end of any run deleted it.

**Fix:** The receiver tracks the streams that write each partial file. It stays, and a directory gets a copy, if another
stream has written since the ending one began. One partial file per stream would let a sender in a crash loop fill the
disk.

**Tests:** In `tests/command/test_partial_files.py`: `test_overlapping_runs_each_reach_the_program`,
`test_overlapping_runs_each_reach_a_directory_that_is_being_emptied`.

**Cost and limits:** A run that is silent for the whole of another's transfer counts as dead, and needs its second
attempt.
