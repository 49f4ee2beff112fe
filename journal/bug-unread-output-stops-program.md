# An unread standard output stopped the receiving program

**Found by:** An independent tester (a model) of the command.

**Symptom:** Delivery stopped once the pipe was full, and SIGTERM had no effect.

**Cause:** The program inherited the receiver's standard output.

**Not fixed; the program must block.** Its output is unbounded and may be the only copy of a confirmed file, as in
`receive -- cat | importer`. Any buffer is finite. Once it is full, a write can only block, fail or be discarded.
Discarding loses confirmed data, and failing stops delivery too. So the promise against loss wins, and only the result
lines of `receive` are dropped. The wait at SIGTERM is not necessary, and is [open](open-bugs.md).

**Attempts:** A relay with a backlog [lost data](bug-program-output-lost.md). One without a backlog
[stopped other senders](bug-program-output-relay.md). Its test passed only because 200,000 bytes fit in a pipe that was
enlarged to 1 MiB. Both were undone.

**Tests:** `test_unread_standard_output_blocks_only_its_writer_and_loses_nothing` in
`tests/command/test_program_runs.py` replaces `test_unread_standard_output_does_not_stop_the_program` and the finder's
script `unread_output_stops_program.py`. `test_blocked_program_delays_stop` is in `tests/known_issues`.
