# An idle receiver never reported that its store had recovered

- **Found by:** an independent tester (a model) of operations.
- **Symptom:** After a short restart of PostgreSQL, a standby kept `storage_failing` and raised no `storage_recovered`.
- **Cause:** A failure ended only with the next request of its kind. A standby gets no further attach, and a receiver without connections makes no further ownership check.
- **Fix:** 10 s after a failed attach with none since, a transaction without attaches tests the store. The periodic ownership check goes on without connections until it succeeds, which also ends a failed check of `receive`.
- **Test:** `HealthRecovery.FailedAttachNeedsNoLaterAttach` and `FailedOwnershipCheckNeedsNoConnection`.
- **Cost:** An idle receiver reports the recovery up to 10 s late. A probe writes no row, so it can succeed on a full disk; the next attach then reports the failure again.
