# A clean close counted as a crash of a message

**Found by** an independent tester (a model) of the consumer, before a release had the fault.

**Symptom.** A valid message failed only because its table was missing. Three kills made it a [suspect](fatal-message.md), and after two clean restarts of the consumer it was rejected.

**Cause.** The next `receive` removes the attempt at a released suspect from the store, and none follows `close`.

**Fix.** `close` removes all attempts of its process. That costs one commit, and only if there are any.

**Test.** `test_close_after_a_deferral_counts_as_no_crash`.
