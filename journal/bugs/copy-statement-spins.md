# `COPY` in `apply` made a worker spin

**Found by** an independent tester (a model) of the other testers' leads.

**Symptom.** The worker used a whole core, reported nothing, and served no other gateway.

**Cause.** libpq returns the COPY result again at each call, and the loop waited for the end of the pipeline.

**Fix.** That result fails the batch, and the connection is replaced.

**Tests.** `ConsumerProgress.ACopyStatementFailsItsBatch`.

**Cost and limits.** None. `COPY` works on the native handle.
