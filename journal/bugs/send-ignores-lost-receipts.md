# `send` exited with 0 after the receiver had lost its files

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The receiver's disk was replaced during a run. `send` reported 1,500 of 1,500 files as delivered, and 201 were missing.

**Cause.** It only logged `receipts_lost`.

**Fix.** Without `--watch`, the run keeps the id of each delivered file's last part, names the files in a lost range, and fails. A loss of an earlier run's files is no failure of this run.
It does not send the files again, because a program may have taken them although the receipts are gone.

**Cost.** One id and one path in memory for each input.

**Test.** `test_file_that_the_receiver_loses_during_the_run_is_a_failure` in `tests/command/test_changed_deployment.py`.
