# A slow `apply` raised `storage_failed`

**Found by** an independent tester (a model) of the attach fixes.

**Symptom.** An `apply` of over 5 s raised `storage_failed` on a healthy database.

**Cause.** Attaches, tags and cancellations wait for the consumer's locks, and any request of over 5 s counted as hung.

**Fix.** The store publishes when a request last waited for its own consumer. A write counts as hung only 5 s after
that. Reads are judged as before.

**Tests.** `ConsumerVerdict.WritesThatWaitForASlowApplyRaiseNoStorageFailed`, for both databases.

**Cost and limits.** Another process on the same SQLite file cannot tell a slow `apply` from a pause, and reports the
lock.
