# `--remove` could delete the next version of a file with a long name

**Found by:** An independent tester (a model) who followed up other testers' leads.

**Symptom:** With a name above 236 bytes, a version that the producer renamed into place just before the unlink was
deleted unsent.

**Cause:** If the hidden name was too long or taken, the check and the unlink used the real path. A missing file also
counted as unchanged.

**Fix:** In those cases the file moves into a staging directory with a random name, from which the next run restores it
after a kill. The hidden name is taken with `RENAME_NOREPLACE` where the file system has it, and a missing file is not
unlinked.

**Tests:** In `tests/command/test_only_copy.py`: `test_next_version_of_a_long_name_is_not_removed`,
`test_kill_during_the_removal_of_a_long_name_leaves_nothing_hidden`.

**Cost and limits:** If a full disk refuses the rename itself, the real path is still checked and unlinked, because
nothing else can free space. A long name waits for room for its staging directory.
