# Wire version 5 and soname 0.3

One break of the wire and of the ABI replaces every branch for earlier peers, and stored data of every release still opens.

**Problem.** Version 4 had grown by compatible extensions, and each left a branch for a peer without it. Those branches were the weak
modes: a session without salted nonces repeats a nonce after a memory revert, and an ack without a digest cannot show a revert. The
fingerprint in each outcome run and the deadline on the session clock change what existing fields mean, so a mixed pair would keep
the false outcomes that these rules close.

**Options.** Capabilities for the new rules would have kept a rolling upgrade, and with it both the old detectors and their bugs.
A fleet can instead stop and start: gateways keep their messages in their outboxes, and `version_mismatch` names the cause at both ends.

| Deleted | It served |
| --- | --- |
| The capability `salted_nonces`, the unsalted cipher mode, and the dissector's second decryption | Peers before the salt |
| The capability `drain_on_request` | Receivers that could not drain |
| `accepts_stream_gaps`, in the reply and in the attach state | Receivers that refused gaps in the stream list |
| Acks without a digest, and oversized messages without a tag | Earlier senders and receivers |
| The verdict summary in stream rows, the two triggers that read it, and their installation at each open | A receiver of 0.1.0 beside a newer one |
| `LineageSource`, and a `dynamic_cast` that read the vtable to survive `-fno-rtti` | The ABI of the store interfaces |

The capability bits stay in the handshake, with only the grease bit, so that version 5 can grow.

**Kept, because stored data needs it:** the reader that skips a verdict summary (fixture `sqlite-v1-migrated.db`), fingerprints of 0, the
migration of schema version 1, and the command's handling of parts that an outbox of 0.1.0 holds. Two triggers still refuse a
receiver of 0.1.0 that someone has left running.

**Found on the way.** The test against an independent implementation of the packet protection had vectors only for the unsalted mode,
which no two current endpoints used. Its vectors now come from the salted construction in the documentation, and matched at once.

**Checks.** Fixtures of 639a5f2 cover pending messages, outcomes, both unacknowledged reports, a group with expiries, and the command's
directories. `tests/compatibility/mixed_versions.py` passed against ded876b, 6d4566f and 639a5f2: both ends report `version_mismatch`, and
three orders of an upgrade, each with about 500 ledger rows and 400 pending messages, lose and repeat nothing and raise no report.

This page supersedes [the late verdict of an old aggregator](bugs/upgrade-stalls-old-aggregator.md).
