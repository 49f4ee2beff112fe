# Restoring `files.db` under a running receiver stopped every sender

**Found by:** An independent tester (a model) of the operator's tools.

**Symptom:** "database disk image is malformed" for every file, also after a restart.

**Cause:** SQLite applied the log of the replaced database to the restored one. A copy in place was not noticed at all.

**Fix:** `receive` opens the history again if another program has written it. After any sign of a restore it checks the
database, and empties a damaged one. That is safe because [older files are flagged](lost-history-unflagged.md).

**Test:** `test_restore_under_a_running_receiver_stops_no_sender`.

**Cost:** A `statx` for each part, and an integrity check after a restore and at the upgrade.
