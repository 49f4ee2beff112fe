# One pending message refuses all sends after 1,024 later starts

**Found by:** an independent tester (a model) of the outbox.

**Symptom:** `limit_exceeded` with one pending message.

**Cause:** An attach must list contiguous streams, so the finished ones behind a pending message are never forgotten.

**Attempt, undone:** At the limit, opening forgot those streams, and the attach left gaps. Another tester (a model) showed two worse
bugs: `receipts_lost` omitted the messages of the forgotten streams, and a receiver of 6d4566f refused a request with gaps, so the
pending message never drained. The bug is open; it is a clear refusal, and loses nothing.

**Test:** `test_pending_message_limits_starts` in `tests/known_issues`, an expected failure.
`AttachTest.RequestRoundTripsAndItsStreamsMustBeContiguous` checks that a request with a gap is invalid.
