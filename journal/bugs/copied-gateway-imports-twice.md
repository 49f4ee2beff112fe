# A copied or restored gateway sent each pending file twice

**Found by:** An independent tester (a model) of the operator's tools.

**Symptom:** After `cp -a` of a stopped gateway's spool and outbox, each pending file arrived from the outbox, and then from the spool,
unflagged and under another id.

**Cause:** An input matched a stored file only by its tag, which covers the inode and the time of creation.

**Fix:** It also matches a pending file with its name, size, digest and modification time, or that time's whole seconds. Sending it
again with a flag was rejected, because the second id would defeat a program that looks flagged files up.

**Tests:** `tests/command/test_copied_gateway.py`.

**Cost and limits:** A file that is created again with the name, content and time of a pending one counts as that file. A copy is still a new file
if it has lost its time, if the outbox has the outcome already, or if the message has no `pullwire-source`.

**Corrected:** [a restored version](restored-version-is-overwritten.md) and [a second file with the same content](copy-takes-message-of-existing-file.md).

**Open:** A raw file has no name in its message. Two files with the same content and time would be taken for one, and
`--remove` would delete the second unsent, so the rule does not apply to them (`test_copied_gateway_repeats_raw_file`).
