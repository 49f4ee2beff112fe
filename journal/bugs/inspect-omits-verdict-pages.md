# `inspect` exported kept verdicts as `forgotten`

- **Found by** an independent tester (a model) of the operator's tasks.
- **Symptom.** 644 of 1,000 settled messages were exported as `forgotten`.
- **Cause.** It read only the stream rows, from which older rejections move to verdict pages.
- **Fix.** It merges the pages.
- **Test.** `ReceiptDirectory.InspectionHasTheTrimmedVerdicts`.
