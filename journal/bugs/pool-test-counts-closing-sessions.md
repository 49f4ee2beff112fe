# A test counted sessions that were closing

**Found by** repeating the changed tests, six copies on one core.

- **How it showed.** `CommitsThatTimeOutWithoutTheirReplicaLeaveNoSessionsBehind` counted three sessions instead of at most two, in 1 of 12 runs.
- **Cause.** It counted directly after the pool had closed its connections, and a server process exits a moment later. The server's log shows that each abandoned commit was terminated in turn. That the third session was a closing one is inferred.
- **Fix.** The test waits for the same bound. An abandoned commit never exits by itself, so the test still fails when the pool does not terminate them; that was run.
