# Receipts committed without the rows in an attached SQLite file

**Found by** an independent tester (a model) of the other testers' leads.

**Symptom.** `apply` wrote to an attached file whose disk was full for 2 s. 760 delivered messages had no row.

**Cause.** In WAL mode SQLite commits each file separately, the main one first.

**Fix.** An authorizer on the library's connections refuses every write to an attached file, and `claim_receipts`
refuses a connection with a writable one. Reads, temporary tables and in-memory databases still work.

**Tests.** `SqliteConsumer.ReadsAnAttachedFileButDoesNotWriteToIt` and `SqliteFiles.AClaimRefusesAWritableAttachedFile`.

**Cost and limits.** Such a program must move its tables into the store's file.
