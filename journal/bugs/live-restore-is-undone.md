# The documented restore after `receipts_lost` could leave the gateway waiting

**Found by:** An independent tester (a model) of the operator's tools.

**Symptom:** After the newer `.receipts` was copied over the files of a running `receive`, the gateway got `receipts_lost` again, also
after a restart.

**Cause:** The manual and the error said "restore it" and named no stop. A running store writes an overwritten log again from
memory, which undoes the copy. It has to: the copy could as well be older than what it has confirmed, and other senders' commits reach
the files while `cp` is halfway through them.

**Fix:** The procedure, in the manual and in the error, is to stop, replace the directory and start. The warning after a copy under a
running receiver says the same, and the procedure works after such an attempt. A reopened store also reports a waiting sender again.

**Test:** `test_restore_with_the_receiver_stopped_ends_a_loss_that_a_live_restore_left` in `tests/command/test_restores.py`.
