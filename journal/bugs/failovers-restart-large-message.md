# Short outages restarted a large message for ever

**Found by** a developer (a model), in work that was never released. Its test fails on `6d4566f` too.

**Symptom.** With a standby, and an uplink that is cut for 0.7 s every 2 s, a message that needs 4 s never arrived.

**Cause.** Each outage looked like a failed receiver, and each move discards what has arrived of a message.

**Fix.** After two moves for silence without an outcome, each further one needs twice the silence, up to 8 s. An outcome
or 15 s at one receiver resets that.

**Test.** `OutageTest.LargeMessageOutlastsOutagesThatLookLikeFailedReceivers`.

**Cost.** A real failure that follows two such moves is detected up to 8 s later.

**Corrected** after an independent tester (a model) of this fix found that a transfer of over 15 s still never ended.
Only an outcome, or having no message, now resets the backoff. The test is now `OutageSeriesTest`, with a second size.

A second tester found that a message which the application held then kept the backoff. It now applies only while the
receiver lacks part of a message (`OutageTest.HeldMessageDoesNotSlowLaterFailovers`).
