# Folds and ownership checks read a whole receipt log

**Found by** independent testers (models) of the limits and of suspected stalls, and in the network counters of the main job.

**Symptom.** After row locks had blocked the folds for 25 s, the log had 90 MB, was never folded again, and its gateway could not attach. With replies of 1 KiB, a consumer with a budget of 16 MiB took 600 to 990 MiB.
Without any fault, the main job's database sent 18 MB/s, which is 58 bytes for each message.

**Cause.** A fold read all entries in one statement, however many had gathered. Each shard also read the unfolded entries of all workers every second, to compare the verdicts of 32 connections with the store.

**Fix.** The worker ends a step every 2 s, and at 2 MiB of entries. Each step is folded in a transaction of its own, also after a delay and before a retirement.
A check of a connection that has new verdicts compares the rows with the verdicts of its previous check, which a fold has usually moved there. It reads the log only if those are missing, or if the connection has become idle.
So each verdict is still compared, at most one check later.

Skipping busy connections altogether was rejected. After a loss, a new log compares only the verdicts before the first unsettled message.

**Cost and limits.** If the database is reverted without a restart and loses only entries of a log, an idle connection may notice that one rotation later. The consumer above now grows by 100 MiB.
A recall, and the retirement of a dead worker's log, still read all unfolded entries at once. So does a check while a shard has so few connections that each is visited more often than the log is folded.

**Tests.** `ConsumerFold.ALogThatHasGrownIsFoldedInBoundedSteps` and `ReceiptLog.ACheckReadsTheLogOnlyForVerdictsThatThePreviousCheckHasLeft`.
