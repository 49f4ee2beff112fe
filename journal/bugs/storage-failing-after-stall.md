# `storage_failing` stayed true after a request that stalled and then failed

- **Found by:** an independent tester (a model) of the clients.
- **Symptom:** After a synchronous replica was down for 13 s, the paging condition never ended.
- **Cause:** The stall and the error each raised `storage_failed`, one `storage_recovered` followed, and the statistic was the difference of the counts. The outbox reports a stall and its error as one state, and was not affected.
- **Fix:** The second event, which alone names the cause, has `continues_failure` and opens no further failure.
- **Test:** `HealthRecovery.StallThatEndsInAnErrorIsOneFailure`.
- **Cost:** None.
