# A repeat was unflagged after the file history was lost

**Found by:** An independent tester (a model) who checked the documented limits.

**Symptom:** After `.receipts` was deleted, or after a restart without `--directory`, the program ran twice with one id
and `PULLWIRE_REDELIVERED=0`.

**Cause:** A missing record meant that the file was new.

**Fix:** A history in memory, or one that is created where files have been received before, notes when it began (the new
table `gaps`). The `pullwire-source` header states since when the file's version exists, and an older file is flagged.
The header also has the sender's clock, which corrects one that is ahead. After a lost `files.db`, a file without the
header is flagged for 90 days.

**Tests:** In `tests/command/test_program_runs.py`: `test_file_older_than_a_replaced_history_is_flagged`,
`test_file_older_than_a_history_in_memory_is_flagged`, `test_history_and_transfer_of_the_previous_release_continue`.

**Second fix:** Repeats stayed unflagged after the directory was deleted, after `files.db` was restored, for raw files, and
when a message from a clock that is ahead had waited. One rule covers them: a file is flagged unless the history is known
to be complete since the file was made.

- Every new history starts with a gap. A first start and a start after the directory was deleted see the same empty disk and
  the same messages, so both must flag.
- A restore starts a gap. It shows as another incarnation of the receipt store, as a commit count below that in
  `files.db-commits`, as a change time of that file other than the one that it holds, or as a database that is newer than its log.
- A raw file has `pullwire-source` too, if its message has room. A file without it counts as old.
- The sender's clock offset is bounded once per stream, with the age of its oldest unconfirmed message.

The tests are in `tests/command/test_history.py`. Three in `test_program_runs.py` expected no flag for a file that was older
than the first start, and now create it afterwards.

**Cost and limits:** A file that is older than a receiver's first start is flagged, and so is every file of an earlier `send`
for 90 days after a gap. Each commit writes one more page and 16 bytes. A file system that is rolled back to a snapshot has
exactly the state of a receiver that was stopped at that time, and a plain `send` keeps no state, so neither end can tell;
only flagging every waiting file at every restart would cover it.

**Corrected** after an independent tester (a model) of this fix found these cases:

- The header made a raw file too large for a receiver with a lower limit. It is left out then.
  `test_raw_file_may_have_the_largest_size_of_the_receiver`
- A receipt directory that was moved back, or restored from a backup of `6d4566f`, passed for complete. A directory whose change
  time is not its modification time now starts a gap.
- The count restarted after `rm files.db*`. It now starts from the clock.
- `cp -p` under a running receiver kept the modification time, so the change time is compared too.

**Corrected again,** the last three after an independent tester (a model) of the operator's tools found them:

- A backup of `6d4566f` that was copied without its times looked like an upgrade. Such a history now counts as complete only since
  its file's birth, or since its last change if the receipt store was ever restored. So the files of an earlier `send` are flagged
  until it is 90 days old. `test_history_of_the_previous_release_that_is_copied_back_flags_older_files`
- A parent directory that was moved back went unnoticed. Every ancestor on the file system is now compared with the history's last
  write. `test_repeat_is_flagged_after_a_history_was_replaced_for_a_while`
- `chown -R` under a running receiver counted as a restore. The log's size and modification time now show `cp -p`, instead of the
  database's change time. The next start still flags the waiting files once. `test_change_of_mode_under_a_running_receiver_is_no_restore`,
  `test_log_that_is_restored_with_its_times_under_a_running_receiver_is_noticed`
- A raw file that was rejected for its header went again behind later files, with status 0. Raw files now wait for the first attach,
  which states the receiver's limit. With an outbox they wait at most 1 s, and are then stored without the header, and so count as
  old. `test_raw_file_of_the_largest_size_is_not_overtaken`

A file that is created in a directory after it was moved back sets both of its times. The disk then equals that of a directory which
never moved and got the same file, so this is left with the snapshot as a known issue.

If the receiver lowers its limit after that attach, a raw file within 80 bytes of the new limit is rejected, with status 1, and the next
run delivers it. A tester showed that cost; it was kept, since a retry reorders files with status 0.
