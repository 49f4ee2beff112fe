# The Go and Java gateways acknowledged outcomes that they could not print

**Found by** an independent tester (a model) of the bindings.

**Symptom.** With standard output on a full disk, a rejection was never reported, and both runs exited with 0.

**Cause.** The examples ignored the result of the write, and their exit status ignored the outcomes.

**Fix.** A failed write ends the program before the acknowledgement. Any outcome other than `delivered` gives status 1.

**Test.** `test_an_outcome_that_was_not_printed_comes_again` in `tests/runtimes/test_gateways.py`.

**Cost.** None.
