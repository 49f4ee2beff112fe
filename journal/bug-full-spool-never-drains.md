# `send --remove` freed nothing on a full disk

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** A producer filled an ext4 spool until its directory took no further name. Every file was delivered, and none removed.

**Cause:** Since [an earlier fix](bug-removal-of-long-name.md) a removal starts with a rename, which needed a block.

**Fix:** Two sources of blocks, neither of which unlinks a name that a producer uses.

- While it has unfinished files, `send --remove` holds 64 KiB in an unnamed file on each source file system, and frees them when a
  rename or a probe lacks space. This needs no permission on the files, as under the systemd unit.
- If the disk was full before that, the delivered file is truncated through a descriptor, under a write lease and only if it has one
  link. It first gets the attribute `user.pullwire.delivered`, so that after a kill the empty file is removed, and is not sent as a new
  version that could overwrite the receiver's copy.

**Tests:** `tests/command/test_full_spool.py`, which also restores the demand of the replaced
`test_file_is_removed_from_a_disk_without_room_for_another_name`. The tester's script passes on a real ext4 file system.

**Cost and limits:** 64 KiB of the spool's disk. A run that starts on a full disk frees nothing if no file can be truncated: each is
empty, read-only, open, linked twice, or already at the receiver and so in need of a probe, or the file system has no room for the attribute.
A file that shares its blocks with a reflink copy frees none; a tester saw 17 of 60 files stay on XFS.
