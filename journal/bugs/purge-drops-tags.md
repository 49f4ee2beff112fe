# A purge after an upgrade left resubmissions unflagged

- **Found by** an independent tester (a model) of the operator's tasks.
- **Symptom.** A name was purged before its first attach to this release, and 20 of 20 resubmitted batches were unflagged.
- **Cause.** That attach creates the tag row from the indexed streams, and the purge had deleted the index.
- **Fix.** The purge adds each stream's tags to the tag row. Those of no known connection get a row from which each new one starts.
- **Test.** `KeptReceipts.PurgeKeepsTagsThatWereSettledWithoutATagRow`.
