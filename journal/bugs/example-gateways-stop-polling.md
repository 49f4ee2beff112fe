# The Go and Java gateways hung with a backlog above 65,536 lines

**Found by** an independent tester (a model) of the bindings.

**Symptom.** After an outage, 65,536 of 70,000 lines arrived. No outcome was printed, and a rerun hung in the same way.

**Cause.** The examples polled only after sending a line: not while they waited for input, skipped stored lines or
closed. Unacknowledged outcomes then filled the send buffer.

**Fix.** A second thread polls from `connect` until after `close`.

**Test.** `test_a_backlog_drains_while_the_input_is_idle` in `tests/runtimes/test_gateways.py`.

**Cost.** None.
