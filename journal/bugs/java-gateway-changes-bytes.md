# The Java gateway changed lines that were not UTF-8

**Found by** an independent tester (a model) of the bindings.

**Symptom.** Latin-1 lines arrived with replacement characters, and were printed as `delivered`. A lone CR split a line
in two.

**Cause.** The example decoded its input as UTF-8, and encoded each line again.

**Fix.** It reads bytes. As in the Go gateway, only LF or CRLF ends a line.

**Test.** `test_lines_keep_their_bytes` in `tests/runtimes/test_gateways.py`.

**Cost.** None.
