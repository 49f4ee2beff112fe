# An intact outbox took its predecessor's stream for a replacement's

- **Found by** an independent tester (a model) of [the fix for a wipe of both ends](replacement-taken-for-forgotten-stream.md).
- **Symptom.** After only the store was restored, to the time of an earlier outbox with that name, an intact outbox got `outbox_behind` with that one's tags.
- **Cause.** A predecessor's first streams have other ids than the outbox's own, as a replacement's do. The outbox's true report had named only the latest eight.
- **Fix.** An outbox that has had a report does not compare its earliest streams.
- **Test.** `LostRecordTest.StoreFromThePredecessorsTimeShowsNoOutboxBehind`.
- **Remaining.** An outbox that began on an empty store never heard of its predecessor. A restore to that one's time leaves the rows of a replacement, so it gets the report.
