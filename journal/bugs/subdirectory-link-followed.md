# `send` followed a link that replaced a listed subdirectory

**Found by:** An independent tester (a model) of the command.

**Symptom:** A user who could write only to the spool made `send --watch --remove` deliver and delete the gateway's
private key.

**Cause:** Listed files were opened, renamed and unlinked by their full paths, and `O_NOFOLLOW` covers only the last
component.

**Fix:** Listing, reading, restoring and removing walk from the argument one component at a time with `O_NOFOLLOW`, and
work relative to that descriptor.

**Tests:** In `tests/command/test_only_copy.py`: `test_link_that_replaces_a_listed_subdirectory_is_not_followed`.
