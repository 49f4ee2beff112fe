# An unread standard output stopped the receiving program

**Found by:** An independent tester (a model) of the command.

**Symptom:** Delivery stopped once the pipe was full, and SIGTERM had no effect.

**Cause:** The program inherited the receiver's standard output.

**Not fixed; the program must block.** Its output is unbounded and may be the only copy of a confirmed file, as in
`receive -- cat | importer`. Any buffer is finite. Once it is full, a write can only block, fail or be discarded.
Discarding loses confirmed data, and failing stops delivery too. So the promise against loss wins, and only the result
lines of `receive` are dropped.

**The wait at SIGTERM is fixed.** If standard output stays full for a second after `--drain-timeout`, `receive` closes and
exits with 1. The program keeps running and keeps its lock, as after a kill, and its file comes again with a flag. That also
hits a silent program while the pipe is full. Status 141 is retried while standard output has no reader; it rejected the file.

**Attempts:** A relay with a backlog [lost data](program-output-lost.md). One without a backlog
[stopped other senders](program-output-relay.md). Its test passed only because 200,000 bytes fit in a pipe that was
enlarged to 1 MiB. Both were undone.

**Tests:** `test_unread_standard_output_blocks_only_its_writer_and_loses_nothing` in
`tests/command/test_program_runs.py` replaces `test_unread_standard_output_does_not_stop_the_program` and the finder's
script `unread_output_stops_program.py`.
`test_file_whose_output_is_blocked_at_a_stop_is_not_confirmed` needs only one SIGTERM again,
`test_file_whose_output_has_no_reader_is_not_confirmed` runs its command from a shell again, and
`test_full_standard_output_stops_no_silent_program_and_no_shutdown` keeps what can hold of the replaced test.
