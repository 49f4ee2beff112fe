# `send` missed writes through a memory mapping

**Found by:** An independent tester (a model) of the command.

**Symptom:** A torn file was `delivered`. On tmpfs, `--remove` deleted a file that had changed after it was read.

**Cause:** The content was read again only if the file's times had changed, and such writes can change none.

**Fix:** Each regular file is hashed a second time before its last part is sent, in steps so that signals are handled,
and a third time under the lease before its removal.

**Tests:** In `tests/command/test_outcomes.py`: `test_write_through_a_mapping_during_the_read_is_noticed`. In
`tests/command/test_only_copy.py`: `test_file_that_was_changed_through_a_mapping_is_not_removed`.

**Cost and limits:** `send --remove` of 512 MiB over loopback on ext4 takes 2.3 s instead of 1.3 to 1.4 s (three
alternating runs). A stop waits for the hash of a removal.
