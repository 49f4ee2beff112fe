# A file is its name, size, modification time and content

The inode and the birth time leave the identity of a file, so a copy with its times has the tag and the id of its original.

This supersedes the formula in [file-identity.md](file-identity.md).

## The problem

A gateway that was copied with its outbox gave each file a new inode, and so a new id. Matching by content had closed the common case. It could not cover a raw file, which has no
name in its message, or a message of which only the outcome is left. Three tests showed two unflagged repeats and one lost version.

## The decision

The transfer id hashes the name, the size, the modification time and the SHA-256. The former formula stays only to match old outboxes and file histories. The
receiver no longer recognises its own copy by the inode; the probe, which was already needed for mounts, protects it.

An outcome has no name, so one that matches no input may have replaced any earlier file. An input therefore adopts nothing that precedes such an outcome, and is sent again under its id.
Asking the receiver before `--remove` was not built: a file that had been moved out of the inbox would be sent twice.

## What the review of the prototype found

- **An unflagged repeat.** The age of a file still came from its birth time. A copy has the id of its original but a later birth time, so after a lost history it was unflagged. The age now comes from the
  earlier of the birth time and the modification time, and a modification time in the future proves nothing. `test_copy_that_is_newer_than_a_lost_history_is_a_flagged_repeat`
- **A lost version.** An outcome of a run with another `--header` was skipped before the rule saw it, so the older version was adopted and deleted.
  `test_version_behind_the_outcome_of_a_run_with_another_header`

Flagging every file that is born after its modification time would need no trust in that time. It would also flag all that `rsync -t` or `tar` puts in a spool, so it was not chosen.

## The content is in the transfer id

At first only the id that a program sees had the SHA-256. Two different files of one name, size and time then shared a partial file: sent at once, they had digest mismatches in 6 of 6 trials.
One also cancelled the other's `incomplete`. Giving each writer its own partial file would have fixed only the first symptom.

`send` already read each file twice, to find a write through a memory mapping. The extra read now comes first, in steps of 16 MiB, and gives the digest. Two equal reads prove a consistent version in either order.
For a cached file of 512 MiB on a busy host, three runs each, the sender's CPU time was 1.27 to 1.40 s before and 1.26 to 1.35 s after. The first part arrived after 0.5 s instead of 0.1 s.
The 25 bits of a tag's prefix do not depend on the content, so a restart reads only those inputs that its outbox may hold.

## A file keeps its former id

An upgrade of `send` without an outbox handed 6 of 8 files over again under a new id. The source header now has the former transfer id, and `receive` gives a file its former id if the history has that.
The same upgrade from 639a5f2 then changed 0 of 8 ids, also with `--raw`. `tests/command/test_file_ids.py`

## Costs

- A `cp -a` copy in another directory is a flagged repeat. `test_copy_in_another_directory_is_a_flagged_repeat` replaces `test_file_with_the_same_name_content_and_time_takes_no_message_of_another`.
- A file that is sent before and after the upgrade gets two ids if the history lacks it or it was copied, and a raw file gets two tags.
  The prototype left the second hand-over unflagged if the first came out of an old outbox after `receive` had started, and asked for a restart.
  The source header now marks the current formula. A file without that mark restarts its sender's history, so the files that wait at that gateway are flagged once.
