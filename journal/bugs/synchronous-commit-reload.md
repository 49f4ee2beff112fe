# A reload lowered `synchronous_commit` under open connections

**Found by** an independent tester (a model) of the stores.

**Symptom.** After `ALTER SYSTEM SET synchronous_commit = off`, a reload and a crash, delivered batches had no row.

**Cause.** The setting was overridden only if it was too low when a connection opened.

**Fix.** Each of the library's transactions sets it directly before `COMMIT`, which also covers a `SET` in `apply`.
`claim_receipts` sets it for the application's transaction. A sufficient value is set too, so that no reload changes it
before the commit.

**Tests.** `PostgresVerdict.ACommitIsDurableAlthoughTheSessionsSettingWasLowered` and
`AClaimKeepsASufficientSynchronousCommitFromBeingReloaded`.

**Cost and limits.** One more statement in the commit's round trip.
