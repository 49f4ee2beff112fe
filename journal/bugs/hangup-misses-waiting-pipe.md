# SIGHUP did not stop a `send` whose later input is a pipe

**Found by:** An independent tester (a model) of the command.

**Symptom:** After a hangup of `producer | pullwire send large.bin /dev/stdin`, the truncated pipe was published and
`delivered`.

**Cause:** A waiting input counted as a pipe only if its path was `-`.

**Fix:** Every waiting argument that is not a regular file or a directory counts.

**Tests:** In `tests/command/test_outcomes.py`: `test_hangup_stops_a_run_whose_later_input_is_a_pipe`.
