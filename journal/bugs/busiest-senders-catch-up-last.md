# The busiest senders fell further behind after an outage

- **Found by** an independent tester (a model) of overloads, and a run at full size.
- **Symptom.** After an outage of 1 s, the busiest gateways' messages waited for 3 s and more. With the database near its limit they waited for 10 to 17 s.
- **Cause.** Memory and the ready queue had equal turns, and a full send buffer hid a backlog from the link's shares.
- **Fix.** All three follow the pending bytes during a recovery. [The decision](../admission-recovery.md) has the options that failed.
- **Test.** `OutageBacklogTest`, `SharedApplicationTest`, and `ReadyQueueTest.TurnOfARecoveryTakesTheMessagesThatItsSenderHadAtItsStart`.
- **Cost.** Light senders share the backlog, so the median latency of a recovery about doubles. The connection status has one more optional field. The receiver scans its sessions every 50 ms.
