# Go stored an empty payload as NULL

**Found by** an independent tester (a model) of the assumptions about outside software.

**Symptom.** The example aggregator stored NULL for an empty message. With `NOT NULL`, that message failed at each retry and stopped its connection.

**Cause.** The binding gave an empty payload as a nil slice, which pgx sends as NULL.

**Fix.** A payload is never nil, in a message or in an outbox's listing. A missing reply still is. This costs nothing.

**Test.** `TestAnEmptyPayloadIsNotStoredAsNull`. `TestPayloadMayBeEmptyOrPartOfAStructWithPointers` expected nil, and now expects the empty slice.
