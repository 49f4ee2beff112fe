# `--remove` deleted an own copy that an earlier run had stored

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** A run without `--remove` left the receiver's own copy, seen through FUSE, in the outbox. A run with
`--remove` then deleted it.

**Cause:** The stored `pullwire-source` header said that the file would not be removed, so the receiver did not mark its
copy.

**Fix:** With `--outbox`, the header always says that the file may be removed. Refusing to adopt the messages would have
sent the file twice.

**Tests:** In `tests/command/test_only_copy.py`: `test_own_copy_that_a_run_without_remove_has_stored_is_not_removed`.

**Cost and limits:** With `--outbox` alone too, an identical copy with the source's time has that time moved by 2 s.
Messages that the previous release stored have no such header, and are not protected.
