# A raw file within a lowered size limit was rejected for good

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** `send --raw --watch` queued a file of 65,536 bytes while the receiver restarted with a limit of 64 KiB. The file was rejected
as 65,618 bytes, and stayed in the spool until `send` restarted.

**Cause:** `pullwire-source` had room under the earlier limit. The retry without that header had been
[replaced](bug-full-spool-never-drains.md) by a wait for the first attach, which covers no later one.

**Fix:** The wait stays, and the retry is back for a file that is rejected for its size.

**Test:** `test_raw_file_fits_a_limit_that_has_dropped_since_the_attach` in `tests/command/test_outcomes.py`.

**Cost and limits:** Files that were already queued overtake that one. Standard input, and a stored file that is no input of the
run, cannot be read again, and are reported as rejected.
