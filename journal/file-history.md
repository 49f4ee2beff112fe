# The file history is complete only since it was opened

`receive` flags every file that is in its history or is older than its own start, and no longer tries to detect a restore of that history.

This supersedes the detection in [bugs/lost-history-unflagged.md](bugs/lost-history-unflagged.md) and [bugs/second-upgrade-repeat-unflagged.md](bugs/second-upgrade-repeat-unflagged.md).

## The problem

A repeat was unflagged after a file system snapshot returned, and after a rollback to 0.1.0 and a second upgrade. Both had a failing test. The history already had four detectors: a
commit counter in a second file, the receipt store's incarnation, the change times of all ancestors, and a table of gaps. A snapshot restores all of them together, so no fifth could work.

## Options

| Option | Result |
| --- | --- |
| Another detector | A rolled-back directory equals a valid one byte for byte. Not built. |
| Flag every file | Safe and useless. |
| Trust the history only since its opening | Chosen. It deletes 145 lines. A restart flags the files that were waiting. |
| The same, but raw files without `pullwire-source` | The first prototype, which dropped the header to keep a raw file within the size limit. It flagged every raw file for 90 days, and failed three tests that expect a new raw file to be unflagged. [size-limit-and-refusals.md](size-limit-and-refusals.md) removed the need. |

The time since the opening comes from `CLOCK_BOOTTIME`. With a stored wall time, a receiver that started before its clock was set would have taken every file for newer than its start. `tests/command/test_clock_steps.py` steps the clock of a running receiver.

## A first start cannot be proved

The README's first `send README.md` printed "possibly again", because the file is older than the receiver. A new directory cannot prove that the file is new: it equals a deleted one, and
`test_repeat_is_flagged_after_the_directory_was_deleted` needs the flag there. A certificate's start time is no proof either, since a renewal keeps the sender's name. The flag stays.

The manual's first transfers now send standard input. Each pipe has a random id, so it is provably new, even if `send` starts before `receive`. Writing a file after `receive &` would race with the receiver's start.
`tests/manual/test_first_steps.py` runs those commands, and checks that a true repeat keeps its flag.

## Replaced tests

| Former test | Now |
| --- | --- |
| `test_restart_and_kill_flag_no_waiting_file`, `test_upgrade_flags_no_waiting_file` | `test_restart_and_kill_flag_only_the_files_that_were_waiting` and `test_upgrade_flags_only_the_files_that_were_waiting`, which also require a new file to be unflagged |
| `test_file_older_than_a_replaced_history_is_flagged`, `test_repeat_is_flagged_after_a_deleted_history_without_a_directory` | The same flags, with the new file written after the start |
| `test_repeat_unflagged_after_snapshot`, `test_second_upgrade_leaves_repeat_unflagged` | `test_repeat_is_flagged_after_a_snapshot_of_the_file_system_returns`, `test_repeat_is_flagged_after_a_rollback_to_the_first_release` |
