# A rerun repeated a file whose outcome was unknown

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** An aggregator was killed between a raw file's effect and `consume`, and the message expired. The same `send
--outbox` command then handed the file over again without a flag, and no run printed `unknown`.

**Cause:** An input whose messages were in the outbox was sent again after every failure but a rejection. Only `receive`
has a history that flags such a repeat.

**Fix:** A raw file that is `unknown` is not sent again, nor is any file whose last part is `delivered`; the run prints
`unknown` and fails. Extending that to every `unknown` failed: a message that expires or is damaged between two runs can
be `unknown` without ever having been sent, and a rerun to `receive` then delivered nothing.

**Tests:** In `tests/command/test_outcomes.py`: `test_file_in_the_outbox_that_ends_as_unknown_is_not_sent_again`.

**Cost and limits:** Such a file needs another run. `--watch` prints `unknown` and tries it again later. An aggregator
that reads the file header must recognize a repeat by its transfer identifier, as `receive` does.
