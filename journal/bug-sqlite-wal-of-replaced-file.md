# A restored SQLite file got the WAL of the file that it replaced

**Found by** an independent tester (a model) of the other testers' leads.

**Symptom.** A backup was renamed over the database after a kill. 960 delivered credits were missing, without
`receipts_lost`.

**Cause.** SQLite does not tie a WAL to its file. The WAL had the newest receipts, but only some of the ledger's pages.

**Fix.** The store records the identities of both files in an extended attribute of the WAL, and refuses to open a file
whose WAL names another one, before SQLite reads it. Deleting that WAL was rejected: if the new file is an exact copy of
the old one, the WAL has confirmed commits. A marker file was rejected because a restore may replace it.

**Tests.** `SqliteFiles.TheWalOfAReplacedFileIsRefusedUnlessItIsCopiedToo`.

**Cost and limits.** Who replaces the file with an exact copy must copy its WAL too. Nothing is detected on a file
system without extended attributes, or if another SQLite client checkpoints the WAL into the restored file first.
