# A repeat is unflagged after a rollback to 0.1.0 and a second upgrade

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** `receive` was upgraded, and rolled back with `cp BACKUP/* inbox/.receipts`, which leaves the new `files.db`. 0.1.0 took a file. After a second
upgrade that file was sent again, and was imported twice, unflagged. A rollback with `cp -a` or `rsync -a`, or by replacing the directory, gave the flag.

**Cause.** The restored log has no incarnation, so `renew_incarnation` gives it the number 1 again, and `FileHistory` takes the stale history for complete.

**Fix.** None was tried. The changelog now has the safe rollback step.

**Test.** `test_second_upgrade_leaves_repeat_unflagged`, an expected failure. A receiver in another directory imitates 0.1.0.
