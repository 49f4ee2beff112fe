# The Go and Java gateways exited with 0 after a failure

**Found by** a review of the rewritten examples.

**Symptom.** Both exited with 0 after a rejection, after `storage_damaged`, after a read error, and without sending or naming a last line that had no newline. At an oversized line they ended without draining the earlier ones.

**Cause.** The examples were rewritten for the new Go and Java libraries, and the rewrite dropped four earlier fixes together with their assertions.

**Fix.** Both name the line that was not sent, drain the earlier ones, and exit with 1 after that, after a report, and after any outcome other than `delivered`.

**Test.** `tests/runtimes/test_gateways.py` checks the exact status and the messages again.

**Cost.** Each example is about 30 lines longer.
