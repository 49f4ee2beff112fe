# A raw file that starts with the file header was not delivered as it is

**Found by:** An independent tester (a model) of the command.

**Symptom:** `send --raw --remove` of an archived message printed `delivered` and deleted it. The receiver took it for a
part of another file.

**Cause:** The receiver decided by the payload alone.

**Fix:** If a message has the tag of a whole file, its header counts only if the tag is derived from it. This needs no
format change, so it also covers older senders and outboxes.

**Tests:** In `tests/command/test_outcomes.py`: `test_raw_file_that_starts_with_a_file_header_arrives_unchanged`.
`test_transfer.py` used this bug to inject hand-made parts; it now sends the same parts with `send_message.cpp`.
