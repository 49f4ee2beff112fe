# A hidden copy stayed for ever after a kill

**Found by:** An independent tester (a model) of the command.

**Symptom:** `.pullwire-<id>` in a sender directory on another file system outlasted `--partial-timeout`.

**Cause:** Expiry looked only in `.partial`.

**Fix:** Before the copy, a synced record in `.partial` names its destination, and expiry and abort parts follow it. A
search of the inbox would be slow, and could delete a delivered file of such a name.

**Tests:** In `tests/command/test_partial_files.py`: `test_hidden_copy_expires_after_a_kill`.

**Cost and limits:** Two more syncs per copied file. Copies that an earlier release left have no record.
