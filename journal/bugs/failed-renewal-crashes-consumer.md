# A consumer crashed after a failed renewal of its claims

**Found by** the developers, in a rerun of an independent tester's (a model's) script for naming an outbox. No release had this bug.

**Symptom.** A gateway restarted with an outbox name while a slow consumer had its batches. The consumer ended with SIGSEGV in every run.

**Cause.** `apply` ran a query, whose claims a takeover had recalled. Their renewal failed, and left the transaction rolled back, with no queued statement.
The end of `apply` took a transaction that is not open for one that has sent nothing, and read its guard beyond the end of that queue.

**Fix.** Only a transaction that has not sent its claims drops its guard. It costs nothing.

**Test.** `PipelinedConsumerLog.ATakeoverFencesAnApplyThatThenRunsItsStatements`.
