# A directory that was moved into a spool had the age of its files

**Found by** an independent tester (a model) of the backlog statistics.

**Symptom.** `send --watch` reported an age of 12.5 s for a file whose directory had been moved into the spool 2.5 s earlier.

**Cause.** The arrival was taken from the file's change time, which a rename of its parent does not set.

**Fix.** A file that a complete scan has not seen arrived after the start of that scan. A scan that cannot list a directory gives no such bound.

**Tests.** `test_files_of_a_moved_directory_count_from_the_move`.

**Cost and limits.** The first scan of a start has only the change times. A spool that looks empty while it is unmounted counts from its return.
