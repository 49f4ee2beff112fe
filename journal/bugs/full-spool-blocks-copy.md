# A full spool blocked the copy that would free it

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** A complete file filled `.partial`, and was retried for ever although its directory, on another file system,
had room.

**Cause:** The record of the hidden copy needs a block in the spool.

**Fix:** If there is no space for the record, the copy is made without it.

**Tests:** In `tests/command/test_partial_files.py`: `test_file_that_fills_the_spool_is_copied_to_its_file_system`.

**Cost and limits:** After a kill during such a copy, the hidden copy stays until the file is sent again.
