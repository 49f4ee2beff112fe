# A batch of 6 s was terminated again and again

**Found by:** An independent tester (a model) of a pilot deployment.

**Symptom:** Without any fault, a batch with 6 s of short statements took 20 to over 100 s.

**Cause:** The batch delays the other lanes of its worker, which take over. Their attaches terminated any transaction at the age of 4 s, and the retry caused the same at the next member.

**Fix:** The 4 s apply to one statement. A transaction that keeps starting statements gets 30 s. The statement that calls `pullwire_terminate_blockers` spares it, so the schema is unchanged.
A longer timeout at the sender was no option: it cannot tell a slow batch from a hang, and would delay each takeover. Five such batches now take 6 s each, and none is terminated.

**Cost:** An `apply` that runs queries without end blocks the lanes of its worker for 30 s instead of 4 s.

**Tests:** `ATakeoverWaitsForALongTransactionOfShortStatements` and `ATakeoverEndsAnEndlessTransactionOfShortStatements` in `PostgresTermination`.
