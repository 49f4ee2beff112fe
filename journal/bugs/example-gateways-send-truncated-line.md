# The Go and Java gateways delivered a truncated line, and skipped it in the rerun

**Found by** an independent tester (a model) of the bindings.

**Symptom.** A producer died in the middle of `pay 250000`. The receiver got `pay 25`, and never the whole line.

**Cause.** The end of the input also ended a line, which was then stored under its number.

**Fix.** A last line without a newline is not sent. The gateway drains the earlier ones, names the line and exits with
1.

**Test.** `test_an_unterminated_line_is_left_for_the_next_run` in `tests/runtimes/test_gateways.py`.
It replaces the tester's script `gateway_rerun_skips_cut_line`, which needs status 0 from the run that leaves a line unsent.

**Cost.** A complete file without a final newline needs one. It cannot be told from a truncated file.
