# A partly confirmed stream hid a stream that the outbox lacked

**Found by** fault seed 732001852: "no outbox_behind for a missing message".

**Symptom.** Another outbox with the same name had delivered a message. A copy of the original then settled the pending messages of 11 streams. The original attached, and got no `outbox_behind`.

**Cause.** An attach reads one more index row for each listed stream that a copy may have put above a missing one. It counted the streams that were moved, and those without any confirmed sequence.
One stream had a confirmed message, whose receipt a restore had removed together with the stream's row. The copy registered that stream anew, so it was neither, and the read ended one row early.

**Fix.** A listed stream counts if the store has settled any sequence that the request does not confirm.

**Cost.** At most one more index row for each such stream, and only when there are 8 or more.

**Tests.** `OwnStreamTest.PartlyConfirmedStreamThatACopyHasSettledHidesNoOther`. The new rule also covers the existing test of moved streams, so
`StreamsThatACopyHasMovedBehindAPendingOneHideNoOther` now catches that planted bug.
