# A directory that a reload had removed was still emptied

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A directory with 300 files, 67 of them in the outbox, was taken out of `paths`. The reload succeeded, and all 300 were sent and deleted.

**Cause.** The reload replaced the list of directories, and left the queue of the last scan.

**Fix.** It drops the waiting files of a removed directory, and gives up the one that is being read. The files that are whole in the outbox are still delivered and deleted.

**Test.** `test_reload_drops_the_waiting_files_of_a_removed_directory` in `tests/command/test_changed_deployment.py`.
