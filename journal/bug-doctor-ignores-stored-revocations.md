# `doctor` passed a receiver that the outbox's revocation lists refuse

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** `send` stopped with `revoked certificate`, and `doctor` exited with 0 for the same configuration.

**Cause:** Its diagnostic sender had an outbox in memory, and so only the lists of the credential files.

**Fix:** `doctor` reads `outbox`, names its `revocations.pem`, and gives the diagnostic sender a temporary outbox with a copy of that
file. The real outbox is neither locked nor changed.

**Test:** `test_revocation_lists_that_the_outbox_stores_apply` in `tests/command/test_doctor.py`.

**Cost:** With stored lists, the `handshake` check fails, and names the cause, if the temporary directory is full.
