# A restarted sender got a fraction of its `rate_cap` for 30 s

- **Found by** the fault simulator: 102 of about 97,000 seeds waited over 20 s for an outcome.
- **Symptom.** After n restarts, a capped sender moved data at 1/(n + 1) of its cap until the killed sessions had timed out.
- **Cause.** The cap was divided among all sessions of the name.
- **Fix.** A session with a connection leaves no share for those that have been silent for two keep-alive intervals, or for 1 s without a
  connection. A session without a connection keeps the former share. 85 of the 102 seeds now stay below 20 s; [stalls](../stalls.md) has the others.
- **Test.** `KilledSessionTest`.
- **Cost.** A session that speaks again after such a silence can spend its standing credit while the others have had the whole cap. A killed
  sender with an unnamed outbox in memory keeps its share for 10 s.
