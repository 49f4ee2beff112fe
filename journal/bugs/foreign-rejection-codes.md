# `send` gave another application's rejection codes the meaning of `receive`'s

**Found by:** An independent tester (a model) of the command.

**Symptom:** An aggregator built on the library rejected a file with its own code 1004, and `send` printed `delivered`.
With 1002 and 1005 it sent the file three times.

**Cause:** The code alone decided, whoever the receiver was.

**Fix:** The three codes count only with the fixed text that ends each of `receive`'s reasons, which the previous
release has too. The reason of 1004 no longer has the file name, so that it is never truncated. Checking for `--raw`
instead would miss a send without it, and outcomes in an outbox, whose form is unknown.

**Tests:** In `tests/command/test_outcomes.py`: `test_rejection_codes_of_another_application_have_no_meaning`.
