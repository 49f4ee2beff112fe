# `statement_timeout` applied to a whole pipeline

**Found by** an independent tester (a model) of the stores.

**Symptom.** A message with 800 statements of 40 ms never committed.

**Cause.** The server buffered all results until the pipeline's end.

**Fix.** A flush request follows each statement.

**Tests.** `ConsumerProgress.TheStatementTimeoutAppliesToEachStatementOfABatch`.

**Cost and limits.** The server makes one more system call for each statement. The effect on throughput was not
measured.
