# A busy SQLite consumer starved the store's other writers

**Found by** an independent tester (a model) of attaches and flags.

**Symptom.** A sender whose messages needed a commit of their tags waited while the consumer was busy.

**Cause.** A waiter polls for the write lock, and the worker took it again before the next poll.

**Fix.** A connection that begins a write first yields, for up to 20 ms, to those of its process that are waiting.

**Tests.** `SqliteFiles.ConsecutiveTransactionsLetAWaitingWriterPass`: 20 attaches took about 85 transactions of the
other writer, and now take 21.

**Cost and limits.** Writers in other processes, and the application's own connections, still compete by polling.
