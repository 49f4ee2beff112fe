# `doctor` passed a receiver that the outbox's revocation lists refuse

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** `send` stopped with `revoked certificate`, and `doctor` exited with 0 for the same configuration.

**Cause:** Its diagnostic sender had an outbox in memory, and so only the lists of the credential files.

**Fix:** `doctor` reads `outbox`, names its `revocations.pem`, and gives the diagnostic sender the lists of that
file. The real outbox is neither locked nor changed.

**Test:** `test_revocation_lists_that_the_outbox_stores_apply` in `tests/command/test_doctor.py`.

**Regression,** found by an independent tester (a model) of this fix. The lists went through a temporary outbox, so the `handshake` check failed
if `TMPDIR` was full or missing. They now stay in memory, and the test runs with a missing `TMPDIR`.
