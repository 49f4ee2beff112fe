# A failed reload let a paused sender's files in

**Found by:** An independent tester (a model) of upgrades and the operator's tools.

**Symptom:** The edit ended a pause and had unusable credentials. The reload failed, and the waiting files were taken.

**Cause:** Policies were applied before the credentials, and undone after their failure.

**Fix:** Everything is validated first, and setting the credentials is the last step that can fail.

**Tests:** In `tests/command/test_program_runs.py`: `test_failed_reload_does_not_resume_a_paused_sender`.
