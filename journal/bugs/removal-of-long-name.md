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

**On a full disk** the real path was at first still checked and unlinked, so the loss remained. Every call that frees a
directory entry destroys whatever that name has at the moment, so no removal is safe without a name that no producer uses.
The file now stays, and is tried again after another removal has succeeded, or with `--watch` at intervals. The tests are
`test_removal_on_a_full_disk_does_not_unlink_the_name_that_a_producer_uses` and
`test_file_is_removed_from_a_full_disk_once_another_has_made_room`. They replace
`test_file_is_removed_from_a_disk_without_room_for_another_name`, which demanded the unsafe unlink.

**Cost and limits:** If the disk refuses every rename, `send` has to [free a block first](full-spool-never-drains.md).
