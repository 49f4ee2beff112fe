# `doctor` passed a receiver whose certificate had only the sender role

- **Found by:** an independent tester (a model) of operations.
- **Symptom:** Every check was `ok`, and `receive` with the same configuration exited with "wrong role".
- **Cause:** Only the handshake checked a role, the sender's.
- **Fix:** With `listen` or a `[receive]` table, `doctor` makes the check that `Receiver::open` makes. It is a warning if the credentials come from `[send]`.
- **Test:** `tests/command/test_doctor.py`.
- **Cost:** None.
