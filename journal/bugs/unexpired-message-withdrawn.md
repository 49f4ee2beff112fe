# The receiver withdraws an unexpired message after a clock correction

**Found by.** An independent tester (a model) of recorded histories.

**Symptom.** A gateway's wall clock was 3,595 s ahead when it transmitted a message that expired in an hour, and was then corrected. The message waited in
the receiver's queue with an ordered one behind it, and the link was cut for 22 s. It ended as `unknown` with no cancellation, 3,577 s before its `expires_at`.

**Cause.** `cancel_expired_deliveries` trusts the lifetime in the first frame, and the sender does not restate it after a step. This is a regression of
[the withdrawal after 15 s of silence](expired-message-handed-over.md).

**Fix.** None was tried.

**Test.** `test_corrected_clock_withdraws_unexpired_message`, an expected failure. It pauses the sender instead of cutting the link.
