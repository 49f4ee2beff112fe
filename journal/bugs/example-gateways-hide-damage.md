# The Go and Java gateways lost stored lines without a report

**Found by** an independent tester (a model) of the bindings.

**Symptom.** With one segment of the outbox missing, about 170 of 600 lines got no outcome. The rerun printed no error
and exited with 0.

**Cause.** The examples discarded all events. They also did not check the recovered state for NULL.

**Fix.** They print events to standard error, and exit with 1 after `storage_damaged` or `receipts_lost`.

**Test.** `test_a_missing_segment_is_reported` and `test_lost_receipts_are_reported` in
`tests/runtimes/test_gateways.py`.

**Cost.** None.
