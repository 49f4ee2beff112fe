# More than 8,192 gaps stopped a connection, or cut its loss report

- **Found by** an independent tester (a model) of the receiver.
- **Symptom.** After a receiver's restart, ordered messages waited for ever or every session ended. `receipts_lost` omitted 1,808
  of 10,000 messages.
- **Cause.** An attach listed only 8,192 confirmed ranges. Merged events dropped the ranges beyond 4,096.
- **Fix.** An attach lists all that fit in its 191 KiB. If some do not, the sender attaches again once all messages below them
  have outcomes; no test reaches that. A report that is too large for a reply or a merged event gets one range per stream.
- **Test.** `LostRecordTest.WipedStoreLearnsOfEveryGap`, `KeptReceipts.LossWithMoreRangesThanAReplyHoldsIsWidened`,
  `MergedEventTest`.
