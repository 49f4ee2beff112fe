# What was kept of the refused work on replay

Commit `850b93eb` is a snapshot of work on top of `8a219a2` that failed CI. It had a new feature, replay with retention, and also bug fixes and a rewritten manual.
Its separate commits were not kept, so the commit ids in its journal pages do not resolve.

## Kept

| Change | Details | Test |
| --- | --- | --- |
| A resubmission on another connection is flagged after a revert | [Resubmissions](group-resubmissions.md) | `GroupResubmissionTest` |
| Each priority has its own last stored tag | [Priority](priority.md#the-last-stored-tag) | `PriorityTest` |
| A group's urgent lane waits for those of former plain connections | [Priority](priority.md#a-plain-connection-that-joins-a-group) | `UrgentOrderTest` |
| A message that the library rejects holds back its successors until that verdict is stored | Until then, the next receiver could apply it after them. | `RefusalOrderTest` |
| `apply` cannot end its transaction behind a pooler | [SQL drivers](sql-driver.md#an-apply-that-ends-its-transaction-behind-a-pooler) | `transaction_guard_test.cpp`, `transaction_guard_test.go`, `JdbcTransactionPoolerTest` |
| A further `close` waits for late acknowledgements | [Go](go.md) | `StalledDiskTest` |
| A receiver admits messages during an outage of its store | [Recovery](recovery-load.md#kept-admission-during-an-outage) | `StoreOutage` |
| Handshakes on a backup uplink take fair turns | [Idle traffic](idle-traffic.md#two-ways-to-waste-the-turns) | `HandshakeQueueTest`, `DistantBackupTest` |
| Metric labels escape invalid UTF-8 | | `test_fleet.py` |
| `doctor` reads a passphrase file once | | `test_doctor.py` |
| The manual, and `pullwire cluster`, on which its first steps rest | [The local cluster](local-cluster.md) | `tests/manual`, `test_cluster.py` |

The measurements in those pages are of builds that also had replay.

## Taken out

Everything that existed for replay: retention in the outbox, store generations and the modes of `store promote`, the lists of losses, the event for changed outcomes, `pullwire outbox`, and the lineage
of a connection on the wire. Their bindings, formats, fuzzers, oracles, scenarios, metrics, alerts, documentation and journal pages went with them, and remain in `850b93eb`.
The wire protocol and the stored formats are those of `8a219a2`.

The feature gave the first three wrong answers below, and 10 of its 20,000 fresh fault seeds failed. The released code had losses of its own to fix first, and replay would have added formats to support for good.

## The open wrong answers of that commit

| Wrong answer | Trigger | Without replay |
| --- | --- | --- |
| A lost message stays `delivered`, without a report (seed 9000001011519) | A receiver without transactions, a crash of the gateway, and a promotion that discards | The trigger is gone. |
| A changed outcome is a false `delivered` (seed 9000001008770) | A revert of the gateway's memory, a restore of its outbox, and a replay | The event is gone. |
| The list of losses has a message that is present, or omits a replay that ended as `unknown` | A failback without a rebuild, or a second failover | The list is gone. |
| A resubmission is not flagged | A revert that ends within 1 s of its snapshot | It is [open](group-resubmissions.md#what-remains). |

The seeds of the first three select worlds that only `850b93eb` has, so their descriptions were compared with the remaining code. No cause was found that exists without replay.

- The first needs a confirmed message that is sent again. Only a copy of the outbox does that now. If it leaves the verdict `forgotten`, the stream's `undecided_sequences` report the loss to the outbox that has heard `delivered`.
- The second needs a second verdict for a completed message. A sender now takes verdicts only for pending messages, and only with a matching fingerprint. The revert histories combine reverts with restores of both ends.
- The third was in a list that the store kept across generations. `receipts_lost` is computed from the rows at each attach.
