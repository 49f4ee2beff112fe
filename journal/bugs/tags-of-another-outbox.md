# A gateway skipped its batches because of another program's tags

- **Found by** an independent tester (a model) of the documented limits.
- **Symptom.** Two unnamed outboxes shared a certificate. The intact first got the second's `through_tag`, and never sent batches
  11 to 20.
- **Cause.** The report had the tags of every unnamed outbox.
- **Fix.** A connection gets the tags of other outboxes only at its first attach ever, and only if no other connection has
  attached without being behind.
  Any other still gets the event, since it may be
  a backup from before a wipe, but with only its own tags. A new unnamed outbox cannot be told from a wiped one.
- **Test.** `ResubmissionTest.IntactUnnamedOutboxGetsNoTagsOfAnother`.
