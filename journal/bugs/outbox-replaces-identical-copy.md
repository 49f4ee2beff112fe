# `send --outbox` replaced another user's identical copy

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** Without `--remove` or `--overwrite`, the copy got the receiver's owner, and its former owner could not read it.

**Cause:** `pullwire-source` had [one value](adopted-own-copy-removed.md) for `--outbox` and `--remove`, so the
receiver [replaced the copy](separate-copy-rejected.md) whose time it could not move.

**Fix:** `--outbox` alone has the value 2, for which the receiver keeps such a copy and answers 1004. A run without
`--remove` reports that as `delivered`, and it lets no run delete the source.

**Tests:** In `tests/command/test_only_copy.py`: `test_copy_of_another_user_is_not_replaced_without_remove`.

**Cost and limits:** The rule has since been [replaced](own-copy-marked-by-time.md).
