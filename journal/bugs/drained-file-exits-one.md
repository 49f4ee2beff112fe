# A drain that delivered its only file exited with 1

**Found by:** An independent tester (a model) of the command.

**Symptom:** The outbox had a cut-off attempt and a whole one, and the first still counted as a failure.

**Cause:** A whole file in the outbox had no identity unless an input matched it.

**Fix:** It gets the identity from its tags or its header.

**Tests:** In `tests/command/test_outcomes.py`: `test_drain_that_delivers_a_cut_off_file_succeeds`.
