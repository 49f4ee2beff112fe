# A rerun with other options reported the outbox's form of the file

**Found by:** An independent tester (a model) who followed up other testers' leads.

**Symptom:** A run with `--header ledger=live` printed `delivered` and removed the file, and the program got only
`ledger=test` from the outbox.

**Cause:** Inputs were matched with the outbox by identity and content alone.

**Fix:** A pending file must also have this run's `--header` and `--raw`. This run's `--expire-after` applies to it, and
after an earlier run's expiry it is sent again.

**Tests:** In `tests/command/test_outcomes.py`: `test_file_in_the_outbox_with_other_options_is_sent_again`,
`test_expiry_of_an_earlier_run_does_not_fail_this_one`.

**Stored outcomes** keep no headers, and at first matched whatever the options. An empty file `options-*` in the outbox
directory now records a hash of them, with the first sequence that has them. The tag could not hold it, since a raw file's
tag must not change. The test is `test_stored_outcome_counts_only_for_the_same_options`.

**Cost and limits:** One directory sync per run. An outcome that an earlier release stored has no record. It still
matches, because the usual rerun has the same options and would repeat the file.
