# A file that its sender gave up stayed at the receiver

**Found by:** An independent tester (a model) of the command.

**Symptom:** After SIGINT on a full receiver disk, `--timeout` or `--expire-after`, the partial file stayed, and could
keep the disk full.

**Cause:** The abort part waited behind the failing part, was never submitted, or was never made. After a kill it could
lack the transfer identifier.

**Fix:** The pending parts of an abandoned file are cancelled. Every file of several parts that ends without the
receiver's verdict gets an abort part, and a run that ends while connected waits briefly for those. The receiver finds
the file by the tag if the identifier is missing.

**Tests:** In `tests/command/test_partial_files.py`:
`test_file_that_has_filled_the_disk_is_deleted_when_its_sender_stops`,
`test_file_is_deleted_after_the_timeout_of_its_sender`,
`test_file_that_expires_after_its_last_part_was_submitted_is_deleted`,
`test_cut_off_file_is_deleted_although_the_outbox_has_only_its_tag`.

**Cost and limits:** The wait is a fifth of `--drain-timeout` and at most 1 s. It is the end of the drain after a
signal, and follows `--timeout`.
