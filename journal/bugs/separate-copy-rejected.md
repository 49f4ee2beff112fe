# A separate copy was rejected as the receiver's own

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** The inbox had a copy with the source's modification time and another owner, as after `rsync -a`. `send
--remove` got 1004.

**Cause:** The receiver marks a possible own copy by moving its modification time, which only the owner may do. It took
that failure for proof of an own copy.

**Fix:** It replaces the copy with the received file, which has the same content, and gives that the old permission bits
and the moved time. A sender whose source is that copy sees the change and keeps it.

**Tests:** In `tests/command/test_only_copy.py`:
`test_separate_copy_is_removed_if_another_user_owns_that_of_the_receiver`,
`test_own_copy_that_another_user_owns_is_not_removed`.

**Cost and limits:** The copy gets a new inode, and the owner and group of a received file. If the receiver may not
replace it either, the answer is still 1004.
