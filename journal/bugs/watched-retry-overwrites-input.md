# The retry of a watched file replaced another input

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** With `--watch --remove a b` and `--overwrite`, a/x failed once, b/x was delivered and removed, and the
retry of a/x replaced it.

**Cause:** The first input that was opened kept the right to replace the file, whichever was delivered.

**Fix:** That right moves to the input that is delivered, and no input has it after another's `unknown`. Once inputs
share a name, each waits for the pending one.

**Tests:** In `tests/command/test_only_copy.py`: `test_retry_of_a_watched_input_does_not_replace_another_input`.

**Cost and limits:** a/x is rejected with 1003 and retried until b/x has left the inbox. Making b/x wait instead would
let one unreadable file block it for ever.
