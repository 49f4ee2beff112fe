# One run overwrote its own input

**Found by:** An independent tester (a model) who checked earlier reports.

**Symptom:** `send --remove north south`, each with a `batch.csv`, exited with 0, and `receive --overwrite` had only one
of them.

**Cause:** Nothing compared the names of a run's inputs.

**Fix:** The later input has the must-understand header `pullwire-keep-existing`, and a directory then rejects different
content with 1003. Refusing it at the sender would also have refused runs to a program, which takes both.

**Tests:** In `tests/command/test_only_copy.py`: `test_input_does_not_replace_another_input_of_the_same_name`,
`test_watched_input_waits_until_another_of_the_same_name_is_taken`.

**Cost and limits:** A receiver of the previous release rejects the later input for its unknown header. A later run may
replace the file, as `--overwrite` asks.

**From an outbox,** both inputs were still removed if their messages lacked that header, because an earlier release or two
runs had stored them. With `--remove`, such inputs are no longer adopted: they are sent again, which `receive` flags. The
test is `test_inputs_of_one_name_that_earlier_runs_have_stored_are_not_both_removed`.
