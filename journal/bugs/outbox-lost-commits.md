# Lost commits made the outbox abort, blame the receiver, or hide lost messages

**Found by:** an independent tester (a model) of the outbox.

**Symptom:** After damage or a truncation, every start aborted in `connect`, or an intact receiver raised `receipts_lost` and
stopped the connection, or 257 lost messages counted as finished.

**Cause:** Only commits with messages repeated their stream, so outcomes and segments could survive without one. After a lost
checkpoint, all before the first surviving message counted as settled, and the attach confirmed it.

**Fix:** Each commit starts with a summary of its connections: the finished prefix, the latest 32 streams and ranges of
withdrawals, the next sequence and the last tag. A segment has the prefix and all streams. For files without summaries, recovery
turns finished sequences whose stream may be lost into cancellations, and names an unknown prefix in `storage_damaged` instead of
listing it in an attach.

**Test:** `OutboxGapTest` zeroes each run of up to 8 blocks and cuts at each block, also in a fixture that 6d4566f wrote. A sweep
of 3,564 damaged copies of 40 random outboxes through real processes found no abort, unnamed loss or false report.

**Cost:** About 200 bytes per connection and commit.

**Second fix:** In a file without summaries, an unacknowledged outcome whose stream was lost was still confirmed in the previous
stream, which raised a false `receipts_lost`. It is now named in `storage_damaged`, and gets no completion.
`AnOutcomeWhoseStreamIsLostIsNotConfirmedInThePreviousStream` uses files that 6d4566f wrote. Applied to formats 1 and 2, that rule erased the outcomes of
all later, intact messages, as an independent tester (a model) showed, so it was undone for them: `ALostMessageOfFormat2CostsNoOutcomeOfAnother`.

**What remains:** Lost messages whose stream is unknown are named with the stream id 0.
