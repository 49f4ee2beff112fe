# A raw file within a lowered size limit was rejected for good

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** `send --raw --watch` queued a file of 65,536 bytes while the receiver restarted with a limit of 64 KiB. The file was rejected
as 65,618 bytes, and stayed in the spool until `send` restarted.

**Cause:** `pullwire-source` had room under the earlier limit. The retry without that header had been
[replaced](full-spool-never-drains.md) by a wait for the first attach, which covers no later one.

**Undone:** The retry came back for a file that is rejected for its size. An independent tester (a model) of that fix then crashed the
receiver after a hand-over and lowered its limit. The repeat was rejected for its size, so the retry handed the file over again, unflagged and under another id.
That is worse than a file that stays in the spool.

**Open:** `test_raw_file_near_a_lowered_limit_is_rejected`. Answering `unknown` for a flagged message that is too large is untried.
