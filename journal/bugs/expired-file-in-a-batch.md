# `receive` stored an expired file that was not first in its batch

**Effect:** With busy workers, `pullwire receive --directory` stored a file 4 s after its expiry, and its sender heard `delivered`.

**Cause:** The dispatcher checked only the first message of a sender's queue, but one batch takes many files.

**Fix:** A batch ends before an expired message, both when it writes the parts and just before it publishes a file or starts the program.

**Test:** `test_file_that_expires_behind_an_unexpired_one_is_not_stored` and `test_file_that_expires_during_a_slow_write_is_not_stored`.

A file whose sender a reload had refused during a slow write was stored likewise, and has the same check now: `test_file_whose_sender_is_refused_during_a_slow_write_is_not_stored`.
