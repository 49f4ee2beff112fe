# A restart readmitted a revoked sender

**Found by** an independent tester (a model) of the documented limits.

**Symptom.** A reload refused credentials with an older list, the operator restarted instead, and the revoked gateway
delivered.

**Cause.** The list in use was compared only in memory.

**Fix.** A receiver merges its lists with a row of its durable receipt store when it starts and after each reload, and
admits no sender before it has read that row. Refusing to start would also be safe, but would stop all other senders. A
receiver with receipts in memory cannot tell a restart from a first start.

**Test.** The `StoredRevocationTest`s.

**Cost.** One more row, `v`. `Receiver::open` reads the store once, and waits up to 5 s for that.

**Corrected** after an independent tester (a model) of this fix found that `inspect` took the row for damage, and that a
list adopted from a shared store ended no open session. The tests are
`test_inspect_reads_receipts_with_a_revocation_list` and `EndsAnOpenSessionOfAReceiverThatAdoptsIt`. A reload during an
outage of the store is stored only once that ends.

A second tester found that a stored list did not reach the anchors below the intermediate that it revoked
(`Hierarchy.StoredListRevokesThoseBelowAnIntermediateInAFileWithoutARoot`).

Three leads of those testers were reproduced and fixed later:

- `set_credentials` returned before a new list was stored, so a kill undid it. It now waits up to 5 s, and otherwise returns
  `store_unavailable` with the credentials in use; refusing them would keep the revoked sender connected.
  `ReloadSucceedsOnlyOnceTheListIsStored`
- After a read that failed with `corrupt_storage`, the row was neither read nor written again. That is now retried, while
  senders are admitted. A readable row with a damaged value was already replaced. `ReplacesADamagedRow`
- A sender's restart undid the revocation of a receiver. A directory outbox now has `revocations.pem`. With an outbox in
  memory, a restart cannot be told from a first start. `test_revocation_of_a_receiver_outlasts_a_restart_of_the_sender`

A tester of that file found that one failed read erased it. `Sender::open` now fails instead; the same test covers that.

**Without a durable store, no fix exists.** Take two endpoints with the same files and options. One had loaded a newer list, which was then replaced by the older one, and restarts. The other starts for the first time.
They have the same state, and the revoked peer sends both the same handshake, so they act alike, and the second must admit a certificate that no list of its own names. The first therefore admits it too.
Lists from other peers would not help, because the revoked one can connect first. Any file that remembered the list would be a durable store, which a receipt directory or a directory outbox already is.
