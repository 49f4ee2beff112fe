# Messages in a segment took another stream after commits were lost

**Found by:** a developer (a model) of the outbox, while fixing [the same fault of earlier formats](old-outbox-changes-ids.md).

**Symptom:** In a test of the store, intact messages were recovered with the id of another stream. It was not run on real processes.

**Cause:** A segment also takes the messages of earlier commits, but its commit repeats only the latest 32 streams, or one at 6d4566f.
Recovery read the streams in a segment's file only if the segment's own record was lost.

**Fix:** It also reads them for each segment that has a sequence whose stream may be lost.

**Test:** `OutboxGapTest.ASegmentSuppliesTheStreamsThatLaterSummariesOmit`.

**Cost:** An opening after such damage reads the headers of those segments.
