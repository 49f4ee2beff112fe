# `send` reported a file as delivered without a verdict on its last part

**Found by:** Independent testers (models) of the command and of upgrades.

**Symptom:** A rerun with `--outbox --remove` printed `delivered` and deleted a file whose last parts had expired, or
were lost with an outbox segment. A drain of an outbox of 0.1.0 reported single parts as delivered files.

**Cause:** A transfer started as `delivered`, and only a failing completion changed that. A last part whose completion
was acknowledged or lost left the default in place.

**Fix:** A transfer has no default outcome. Only the completion of its last part sets `delivered`; without one the
outcome is `unknown`, and no input is linked to it. That completion stays unacknowledged until the whole file is
reported. An input whose messages from an earlier run have expired or are damaged is sent again.

**Tests:** In `tests/command/test_outcomes.py`: `test_file_whose_last_part_has_expired_is_sent_again`,
`test_file_whose_last_part_is_lost_from_the_outbox_is_sent_again`, `test_part_without_a_tag_is_not_reported_as_a_file`.

**Cost and limits:** An unacknowledged `delivered` in an outbox of 0.1.0 is `unknown` even if it ended a file, because
that release set no tags.
An independent tester (a model) of the operator's tools saw `unknown` or `incomplete`, and status 1, in 5 of 60 random upgrades, each with such an
outbox. None lost a file. No fix was tried. `test_outbox_of_the_first_release_fails_the_send`
