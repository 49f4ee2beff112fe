# Errors of `outbox_behind`

| Found by | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| The simulator, seed 600116 | An unnamed outbox never heard of its replacement's messages. | When it returned after a copy, its stream got an index above the replacement's. | It passes only the streams of its own outbox name. | `LostRecordTest.ReturnAfterACopyDoesNotHideTheMessagesOfAReplacement` |
| The simulator, seed 3003296, with [a narrower oracle](../checker-exemptions.md) | A renewed report omitted settled batches. | A wiped unnamed outbox took its predecessor's tags only at its very first attach. | Every stream in an unacknowledged report is refreshed. | `LostRecordTest.RefreshedReportOfAnUnnamedOutboxHasThePresentTags` |
| An independent tester (a model) of the operator's tasks | After an upgrade from 0.1.0, a backup from before the first message got no report. | [A connection without streams](false-outbox-behind-after-upgrade.md) ignored all migrated ones. | It compares them if 0.1.0 had attached it and no connection of the outbox has the latest. | `ResubmissionTest.BackupWithoutAStreamFromBeforeAnUpgradeIsReported` |
| The simulator, seed 7200301 | A copy that lacked nothing got the report. | The original's return raised the index of a stream that the copy had finished and forgotten. | A reply has the former index until the stream's settled end moves. | `IdleReturnTest`. Since an outbox remembers 256 streams, the rule matters only after more starts than that, so the test also runs 300. |

Three later ones:

| Found by | Symptom | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| An independent tester (a model) of the operator's tasks | Naming an outbox repeated the report of an earlier restore. | Under the name, streams that other outboxes had pushed out of the latest 8 came back. | The first named attach after a full unnamed report counts the streams before that report's as reported. | `ResubmissionTest.NamingDoesNotRepeatAnAcknowledgedReport` |
| The simulator, seed 11016233 | A restored outbox got no report. | A copy had settled 8 of its pending streams, which filled the index rows that an attach reads. | It reads at least one more row than there are such streams. | `AttachReports.StreamsThatACopyHasSettledHideNoEarlierOne` |
| An independent tester (a model) of the recorded histories | After 1,100 starts behind a pending message, a restore of the store reported an intact outbox. | Streams that the request omits counted as missing. | A stream that ends in a gap of the list is the outbox's own. | `OutboxBehindTest.OmittedStreamIsNotMissing` |
