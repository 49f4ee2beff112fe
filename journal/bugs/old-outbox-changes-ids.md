# A damaged outbox of log format 1 or 2 sent messages under other ids

**Found by:** a reviewer (a model) of the changes since 6d4566f. It was a regression of [an earlier fix](old-outbox-damage-refused.md).

**Symptom:** Release 0.1.0 stored three messages in each of two starts, and a receiver with a SQLite store settled them from a copy.
With the first message of a start zeroed, that receiver got the other two again, under other ids.

**Cause:** These formats record a stream once, in the frame of its first message. Recovery gave the messages after a lost frame the
previous stream, or a random one.

**Fix:** Ids are uncertain from the first message that a gap has hidden up to the next surviving stream start. Recovery moves the intact
pending messages of that range to the name `NAME/quarantine`, which cannot be connected. `storage_damaged` names them, `read_outbox`
returns them with their payloads, and the connection cancels their sequences and goes on. A gap that hid no message changes nothing.
Refusing the outbox, as 6d4566f did, also stopped all other messages and left no way to read a payload. The outcome `unknown` would have
deleted intact payloads.

**Proof that such messages cannot be sent:** One execution stores messages 0 to 2 in one start. Another restarts before message 1. With the
frame of message 1 zeroed, both leave the same files, and message 2 has a different id in each.

**Test:** `ReleasedOutboxTest.MessagesThatMayHaveLostTheirIdsAreKeptButNotSent`, and
`OutboxGapTest.LostFramesOfFormat2ChangeNoIdAndDeleteNoIntactMessage`, which zeroes every run of blocks.

**Cost:** Those messages get no completion, and wait for the application, also if the lost frame started no stream
(`EarlierFormatWithholdsIntactMessages`). `Sender::flush` and `close` fail until they are removed. The format is unchanged.

**What remains:** An unacknowledged outcome in that range is still reported, and confirmed in the previous stream
(`EarlierFormatConfirmsInWrongStream`). Moving it too would withhold its completion.
