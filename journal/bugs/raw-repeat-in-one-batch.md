# Two hand-overs of a raw file in one batch were both unflagged

**Found by:** An independent tester (a model) of the command.

**Symptom:** A rerun of `send --raw` at a busy receiver stored the file twice with `redelivered: false`.

**Cause:** A batch was split by partial name, which differs for each raw message, so both looked the history up before
either was recorded.

**Fix:** A batch also ends before a second file with the same history key.

**Tests:** In `tests/command/test_program_runs.py`: `test_raw_repeat_in_the_same_batch_is_flagged`.
