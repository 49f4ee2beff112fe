# `pullwire reload` ended a process that was starting

**Found by:** An independent tester (a model) of the operator's tools.

**Symptom:** Directly after the start of `receive`, as after `systemctl restart`, the reload's SIGHUP ended it.

**Cause:** The handler is installed after the program has been loaded and has read its configuration.

**Fix:** `reload` sends the signal once `/proc` shows a handler, and none if its timeout comes first.

**Test:** `test_reload_does_not_end_a_process_that_is_starting` in `tests/command/test_reload.py`.

**Limits:** A plain `kill -HUP` can still come too early.
