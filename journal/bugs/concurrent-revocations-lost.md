# Concurrent `cert revoke` commands lost revocations

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** Eight commands all exited with 0, and four of their senders went on delivering.

**Cause.** Each read the list, extended it and renamed it without a lock.

**Fix.** `cert revoke` and `cert issue` lock the authority's directory. `issue` had the same race in its check of names,
in `--renew` and in its copy of the list.

**Test.** `test_concurrent_revocations_all_apply`.
