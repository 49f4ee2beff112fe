# A rerun with other options reported the outbox's form of the file

**Found by:** An independent tester (a model) who followed up other testers' leads.

**Symptom:** A run with `--header ledger=live` printed `delivered` and removed the file, and the program got only
`ledger=test` from the outbox.

**Cause:** Inputs were matched with the outbox by identity and content alone.

**Fix:** A pending file must also have this run's `--header` and `--raw`. This run's `--expire-after` applies to it, and
after an earlier run's expiry it is sent again.

**Tests:** In `tests/command/test_outcomes.py`: `test_file_in_the_outbox_with_other_options_is_sent_again`,
`test_expiry_of_an_earlier_run_does_not_fail_this_one`.

**Cost and limits:** The outbox keeps no headers with an outcome, so a file whose outcome was stored and never reported
matches whatever the options.
