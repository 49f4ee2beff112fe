# A takeover terminated transactions that were making progress

**Found by** a model that ran a fleet on real machines, and by an independent tester (a model) of a recorded cluster
load.

**Symptom.** On a slow server, 350 processes were terminated in 10 s, and each failure moved more connections. With
commits of 250 ms, a receiver's attaches terminated its own retried receipt write for ever.

**Cause.** Any holder whose transaction was older than `takeover_timeout` was terminated, although that timeout is meant
for a paused client.

**Fix.** It now applies to a process that waits for its client. Any other gets 20 times as long. The store never
terminates its own running transactions.

**Tests.** `PostgresStore.TakeoverWaitsForAnOwnerWhoseStatementIsRunning` and `TakeoverWaitsForAWriteOfItsOwnStore`.

**Cost and limits.** A takeover from an owner whose statement hangs takes 4 s instead of 0.2 s.

A dead consumer does not cost those 4 s: its workers set `client_connection_check_interval`, so the server ends their
statements (`ConsumerProgress.TheServerEndsTheStatementOfAWorkerWhoseConnectionHasClosed`).
