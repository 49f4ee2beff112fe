# A replay put an older version over a newer one

**Found by:** An independent tester (a model) of the command.

**Symptom:** After a kill of `receive --overwrite`, the inbox had the older of two versions. The newer one was
`delivered` and removed.

**Cause:** A file of one part had no verdict in the history, so its replay was published again, while the newer file's
replay was answered from the history.

**Fix:** Every file has a verdict. A batch ends before a second file of one name, so the first verdict is stored before
the second is published; if that store fails, the next commit includes it. When a file is sent again, its earlier
verdict moves to a key of its own instead of being replaced.

**Tests:** In `tests/command/test_only_copy.py`: `test_replay_does_not_publish_an_older_version_again`.

**Cost and limits:** One more commit of `files.db` per batch of small files.
