# `send --remove` freed nothing on a full disk

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** A producer filled an ext4 spool until its directory took no further name. Every file was delivered, and none removed.

**Cause:** Since [an earlier fix](removal-of-long-name.md) a removal starts with a rename, which needed a block.

**Fix:** While it has unfinished files, `send --remove` holds 64 KiB in an unnamed file on each source file system, and frees them when a
rename or a probe lacks space. That covers a gateway whose spool fills during an outage, and needs no permission on the files.

**Tests:** `tests/command/test_full_spool.py`, which also restores the demand of the replaced
`test_file_is_removed_from_a_disk_without_room_for_another_name`. A watcher also drained a real ext4 file system that filled while it ran.

**Still open:** A run that starts on a full disk has no reserve, so the tester's script still fails. Such a run can free a block only by
unlinking a name that a producer uses, or by changing a file that still has that name. Both can lose data.

**An attempt that was undone** truncated a delivered file under a write lease, after marking it with an extended attribute. An
independent tester (a model) of the outbox showed a loss. Where root has used ext4's reserved blocks, a truncation frees nothing for
another user, so every file stayed, empty. `rsync -a` to a larger disk dropped the attribute, and the next run replaced the
receiver's only copies with empty files. No marker survives every copy. `test_file_that_cannot_be_removed_keeps_its_content`

**Cost:** 64 KiB of the spool's disk.
