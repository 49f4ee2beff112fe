# `receive` misjudged the age of a file, and so its flag

**Found by** an independent tester (a model).

**Symptoms and causes.** A file is flagged if it is older than the open history. Five inputs of that comparison were wrong.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 2 of 48 delayed repeats from a clock that was ahead had no flag | A stream's first message can arrive before the first report of its age, which counted as 0 | Wait up to 1 s for the report, and flag the file without one. 0 of 96 then. |
| A queued repeat had no flag after the receiver's clock was set back | The stream's offset was kept relative to the wall clock | Keep a sample of the sender's clock with its boot time |
| A repeat had no flag after the receiver's clock had been 91 days ahead | Records expired by the wall clock | Record times advance with the boot time |
| All new files were flagged while another run of that sender had an old message | The age came from all connections of the name, and the excess counted as a clock offset | `ConnectionStatistics::stream_id` selects the message's own connection |
| 20 of 20 new files were flagged if their writer set the current time | The change time comes from the coarse clock, so that time counted as future | Allow a lead of 2 s |

**Tests.** `tests/command/test_clock_steps.py`, `test_new_file_is_not_flagged_for_the_backlog_of_another_run`, `test_new_file_whose_writer_sets_the_current_time_is_not_flagged`.
The first row is a race that `test_delayed_repeat_from_a_clock_that_is_ahead_is_flagged` meets only sometimes; `SenderClocksTest` forces it.

**Cost and limits.** A file is flagged if its run has disconnected before `receive` reads that run's first message. A copy is trusted with its modification time, so it can lack the flag if its
original was dated in the future, the history was lost before that date, and the copy was made at most 2 s before it or later.

That limit cannot be removed. Take a file dated T that is delivered before T, a history that is then lost, and a `cp -p` after T. Take instead a new file that is written at T, and the same `cp -p`.
The sender has the same inode in both cases, and the receiver the same empty history, so both files get the flag or neither does. Flagging both would flag every file of a producer that copies
into its spool, for 90 days after each start of `receive`.
