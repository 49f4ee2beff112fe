# A name with nearly 4,096 streams in use could not attach again

- **Found by** a developer (a model), by reading the code.
- **Symptom.** A connection that attached again got `limit_exceeded`, although it listed no new stream.
- **Cause.** The check added the streams of the request to those of all records, including the connection's own.
- **Fix.** A listed stream that the connection's record has counts once.
- **Test.** `SenderLimitsTest.AConnectionAtTheStreamLimitAttachesAgain`.
- **Cost.** One lookup for each listed stream of an attach.
