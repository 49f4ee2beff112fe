# A C aggregator could not claim for an outbox name with a NUL

**Found by** an independent tester (a model) who followed up other testers' leads.

**Symptom.** Every claim was `fenced`, so that sender never got an outcome.

**Cause.** `pullwire_receipt` has the name as a C string, which ended at the NUL.

**Fix.** The names in that struct are escaped. The struct cannot grow, and refusing such a name would stop released
senders that have stored one.

**Test.** `CustomStore.ClaimsForAnOutboxNameWithANul`.

**Cost.** None.
