# A power loss brought back an older or empty source

**Found by:** An independent tester (a model) of the command.

**Symptom:** After a power loss at the gateway, the next run sent an older or empty file, which replaced the delivered
one at `receive --overwrite`.

**Cause:** Neither the source nor its removal was synced.

**Fix:** A source and its directory are synced before it is sent, and each directory once after a batch of removals. An
error of the first two syncs does not stop the file, since a readable file on a failing disk most needs to be sent.

**Tests:** In `tests/command/test_only_copy.py`: `test_source_is_synced_before_it_is_sent_and_its_removal_afterwards`.

**Cost and limits:** Two syncs per file. With them and the further reads, `send --remove` of 5,000 new files of 2 KiB on
ext4 takes 1.7 to 2.1 s instead of 0.8 s (three runs each).
