# Small damage refused a whole outbox of log format 1 or 2

**Found by:** an independent tester (a model) of the known limits.

**Symptom:** Any one of 11 of the 12 blocks of the 0.1.0 fixture, zeroed, failed the open.

**Cause:** A lost frame may have started a stream, so the ids of later messages were uncertain, and opening refused.

**Fix:** Those messages keep the previous stream, or get a new one if there is none, and the report says that ids may have
changed. They arrive flagged, as all recovered messages do.

**Test:** `ReleasedOutboxTest.DamageThatMayHaveChangedIdsIsReportedAndCostsNoMessage`, which replaces the test of the refusal.

**Cost:** If the frame did start a stream, a message that a receiver has already settled comes again, flagged, under another id.
That broke the identity of messages, and [was replaced](old-outbox-changes-ids.md), with its test.
