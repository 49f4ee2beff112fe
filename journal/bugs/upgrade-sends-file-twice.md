# A file in an outbox of 0.1.0 was imported twice after the upgrade

**Found by:** An independent tester (a model) of upgrades and the operator's tools.

**Symptom:** The program ran for the outbox's copy and for the source, with different ids and no flag on the second.

**Cause:** Inputs were matched by tag, and that release's transfer identifiers are random.

**Fix:** Its pending files are matched by name, size and SHA-256; raw ones by size and SHA-256.

**Tests:** In `tests/command/test_outcomes.py`: `test_file_in_an_outbox_of_the_first_release_is_not_sent_twice`,
`test_other_content_than_in_an_outbox_of_the_first_release_is_sent`.

**Cost and limits:** A file that 0.1.0 delivered and did not remove leaves nothing to match.
