# A copied spool sent its pending raw files again, under other tags

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** After a gateway was moved with `tar`, 200 pending `--raw` files became 400 rows. The same happened after `cp -a` if release 0.2.0 had stored the messages.

**Cause.** The tag hashes the modification time in nanoseconds, which `tar` cuts to seconds, and the tag of 0.2.0 hashes the inode. Only files with a file header were matched by their content, because a raw message has no name.

**Fix.** A raw message states its source's exact time. `send` computes the tag of an input with that time, which also checks the name. The input's own time must be in the same second, and not later.

That did not help with 0.2.0, which omits the source header from a raw file that it stores during an outage. Such a message is matched by its content, but only to an input that was created after its
last modification, as a copy is. A newly written file with the same content is therefore still sent.

**Limits.** An outcome that a killed run left unacknowledged keeps only its tag, so an archive that cuts the times hides that file. A message of 0.2.0 whose source was deleted can be taken for another copied file with the same content.

**Tests.** In `tests/command/test_copied_gateway.py`: `test_archive_with_whole_seconds_sends_a_raw_file_once`, and the three with `release_0_2_0`.
