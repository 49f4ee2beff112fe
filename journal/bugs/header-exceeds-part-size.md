# With `--header`, parts exceeded 1 MiB

**Found by:** An independent tester (a model) of the command.

**Symptom:** `receive --max-message-size 1MiB` rejected every large file.

**Cause:** The headers were subtracted from `--max-message-size`, not from the part size.

**Fix:** They are subtracted from the smaller of the two.

**Tests:** In `tests/command/test_outcomes.py`: `test_headers_count_toward_the_part_size`.
