# A forked child confirmed messages into a deleted WAL

**Found by** an independent tester (a model) of the bindings.

**Symptom.** A child opened its own consumer on its parent's database. After the parent closed, 40 of 50 delivered
batches were lost.

**Cause.** The child inherits SQLite's table of the parent's locks, but not the POSIX locks, and so takes none. The
parent took itself for the last user and deleted the WAL.

**Fix.** Opening fails with `storage_locked` if the library had the file open at the fork. For the application's own
inherited connections, a child's first connection checks in `/proc/self/fdinfo` that it really has a lock. Closing the
inherited connections is no option: the parent's threads may have held their mutexes.

**Tests.** `SqliteFiles.AForkedChildOpensOnlyADatabaseThatItsParentHadClosed`.

**Cost and limits.** A child cannot use a SQLite file that its parent had open at the fork. It must be started with
`exec`, or before the file is opened.
