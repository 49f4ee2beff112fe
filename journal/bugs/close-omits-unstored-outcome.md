# `close` left a message without an outcome when the disk hung or failed

**Found by:** independent testers (models) of the known limits and of the leads.

**Symptom:** A message that `try_send` had accepted on a dead disk was never reported. A `send` that `close` ended during a slow
sync got no completion, and its message was sent at the next start.

**Cause:** A message in an unfinished or failed commit was left to the next start, which knows it only if the disk kept it.

**Fix:** When `close` stops waiting for the disk, it reports each such message as `unknown` and withdraws it, as after a
[timeout](timed-out-send-delivered.md).

**Test:** `StalledDiskTest.SendThatCloseEndsGetsACompletion` and `CloseOnAFailingDiskGivesEachAcceptedMessageAnOutcome`.

**Cost:** If the disk keeps the message and takes no further write, the next start still sends it, flagged. Then "every accepted
message gets an outcome" and "what `close` has reported is not sent later" conflict, since this process cannot know which
happened. The first wins, and `unknown` is true either way.
