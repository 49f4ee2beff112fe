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

**Second fix:** Every other attempt after an `unknown` has the must-understand header `pullwire-repeat`, unless `receive`
itself gave that answer. `receive` flags the file. Another aggregator's library rejects it unseen, and `send` prints
`unknown`. The tests are `test_unknown_file_reaches_no_aggregator_that_cannot_flag_it` and
`test_unknown_file_reaches_receive_with_a_flag`.

**Cost and limits:** Such a file needs another run, or a restart of `--watch`, also with an earlier `receive`. That run is a
resubmission, which an aggregator recognizes by its tag or transfer identifier.
