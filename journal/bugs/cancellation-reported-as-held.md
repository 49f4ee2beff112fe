# An unstored cancellation raised a false `outbox_behind`

- **Found by** the simulator (seed 21703).
- **Symptom.** An outbox was reported as behind, although no message that it lacked had been handed over.
- **Cause.** A verdict that waited for a failing store counted as a message that the application holds.
- **Fix.** Verdicts without a hand-over are left out.
- **Test.** `LostRecordTest.UnstoredCancellationDoesNotMakeAnOutboxBehind`.
