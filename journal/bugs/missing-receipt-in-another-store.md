# A new or restored store gave `not_delivered` for a message that had taken effect

**Found by** three independent testers (models), of the ledger, of recorded histories and of suspected faults.

**Symptom.** A receiver consumed a message whose outcome the gateway did not hear. A consumer with a new or restored store then answered the message's expiry with `not_delivered`,
or refused its size or header with `rejected`.

**Cause.** A transactional receiver takes a missing receipt for proof, unless the stream's row says that a receiver without transactions has had it. Only that store had the mark.

**Fix.** An attach also marks the streams with pending messages if the store has no record of the sender's last owner (`receipt_coverage.hpp`). The store has one if its row has the sender's token, or if its
last attach presented that token, as after a lost reply. The sender therefore lists those attaches, and a durable outbox keeps the list. The rows of releases 0.1.0 and 0.2.0 have no kind of owner, and count as no record.

| Option that was not built | Reason |
| --- | --- |
| Any other token counts as no record. | Replies are lost during an outage of the store, which is also when messages expire. The fault seeds reject the needless `unknown`. |
| The connection's row keeps the presented token. | Release 0.3.0 takes a longer row for damaged, which would stop a rolling upgrade. |
| The sender presents its last epoch. | Two stores, or two restores, count their epochs separately. |
| The sender remembers the kind of each receiver. | It does nothing for a gateway of an earlier release. |

**Cost.** About 20 bytes in an attach request, and one more record in the commit that starts a stream. After an attach of another copy of the outbox, the store cannot tell that from its own restore.
A flagged withdrawal then ends as `unknown` until the sender's next start. The simulator's oracle accepts that outcome only in a world with a rollback of the store or a copy of the outbox,
or with a start that was killed before it had synced its attach state or a message (seed 991001285). Such a start leaves the same disk as no start, so its attach looks like a copy's. Waiting for that sync would stop the drain of a full disk.
`ReleasedGroupTest` now expects `unknown` for the withdrawn messages of a 0.2.0 store.

**What remains.** An independent tester (a model) of the outcomes showed three cases. The [first](unwritten-attach.md) and the [other two](needless-unknown-withdrawals.md) were fixed later, and the list of attaches is gone.

- A gateway with a failing disk transmits to a receiver without transactions, and is killed. A restore removes that attach from the store too, and 8 of 8 messages that the application had taken ended as `not_delivered`.
  Only a wait for the outbox's sync avoids that, and it would stop the drain of a failing disk.
- A gateway of release 0.3.0 lists no attaches, so each reply that it misses looks like a restore. In 6 of 7 runs with kills and network faults, 32 to 2,675 withdrawals ended as `unknown`. Upgraded gateways had none in 11 runs.
- A dead start's attach can commit after that of a later start, which its list cannot name (seed 731001376). The oracle has no exemption for it.

**Tried and not kept.** The same rule was built for the verdicts that release 0.1.0 left without fingerprints. Every upgrade then lost its missed outcomes and their replies, and `ReleasedStoresTest` failed.
Those verdicts still count, and the guarantees name the case.

**Test.** `MixedReceiversTest`, with four planted bugs. The random worlds still have receivers of one kind.
