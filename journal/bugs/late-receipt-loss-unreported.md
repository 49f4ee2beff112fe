# The loss of a receipt from 8 starts later was not reported

- **Found by** an independent tester (a model) of operations.
- **Symptom.** A message was settled 8 starts after it was sent. A restore lost its receipt, and neither end heard of that.
- **Cause.** The outbox forgot the stream by its position, as soon as it finished.
- **Fix.** The attach state keeps a stream listed for as long as the one during which it finished (`ListedStreams`). The request
  says up to where a loss implies the range for unlisted streams.
- **Test.** `LostRecordTest.LossOfAReceiptFromManyStartsLaterIsReported`.
