# A delivered last part hid the failure of an earlier part

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** A middle part was damaged in the outbox. With an aggregator that consumes each message, `send --remove`
printed `delivered` and deleted the file.

**Cause:** The last part's outcome replaced that of an earlier part, which is right only if the receiver checks the
SHA-256.

**Fix:** Such a file is `unknown`, unless the earlier failure is the rejection 1002, which identifies the receiver as
`receive`.

**Tests:** In `tests/command/test_outcomes.py`: `test_delivered_last_part_does_not_hide_a_damaged_part`.

**Cost and limits:** A file that `receive` completed with a part from another run is `unknown` too.
