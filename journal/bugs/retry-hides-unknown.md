# A second attempt hid the `unknown` of the first

**Found by:** An independent tester (a model) of the command.

**Symptom:** A file that the program had imported was printed as `not_sent`.

**Cause:** The input was queued again without a record that it may have been taken.

**Fix:** After an `unknown` attempt, every outcome but `delivered` and `pending` is printed as `unknown`, with the last
attempt's result as the reason.

**Tests:** In `tests/command/test_outcomes.py`: `test_later_attempt_does_not_hide_an_unknown_outcome`.
