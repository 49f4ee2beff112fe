# `--remove` deleted the receiver's own copy through FUSE

**Found by:** An independent tester (a model) who followed up other testers' leads.

**Symptom:** The source was the inbox, seen through sshfs. It was `delivered` and deleted.

**Cause:** The own copy was recognised by its inode number and exact modification time, which such a mount does not
keep.

**Fix:** The last part's `pullwire-source` header has the source's modification time. If the receiver's copy has the
same content and, at some usual resolution, that time, the receiver moves its time back by 2 s. A sender that sees this
change keeps the file and exits with 1. Rejecting at once would also refuse a separate copy made with `cp -p`.

**Tests:** In `tests/command/test_only_copy.py`: `test_own_copy_with_another_identity_is_not_removed`,
`test_separate_copy_with_the_same_time_is_removed`.

**Cost and limits:** Both ends need this release. The outcome is `delivered` with an error, not 1004. A receiver of the
previous release shows the header as a user's.
