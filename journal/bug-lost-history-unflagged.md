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

- The header made a raw file too large for a receiver with a lower limit. A regular file is now sent again without it, and
  later files can overtake it. `test_raw_file_may_have_the_largest_size_of_the_receiver`
- A receipt directory that was moved back, or restored from a backup of `6d4566f`, passed for complete. A directory whose change
  time is not its modification time now starts a gap. Such a backup that is copied without its times still looks like an upgrade.
- The count restarted after `rm files.db*`. It now starts from the clock.
- `cp -p` under a running receiver kept the modification time, so the change time is compared too.
