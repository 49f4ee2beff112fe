# Withdrawals ended as `unknown` although the store was intact

**Found by** the fault seeds 731001376, 733002430, 1100007031 and 1100016373, and by an independent tester (a model) of the outcomes. Release 0.3.0 did not have this bug.

**Symptom.** A consumer answered `unknown` for cancelled and expired messages in three cases: the attach of a dead start had committed late, the outbox was restored or cloned, or a gateway of release 0.3.0 had missed an attach reply.

**Cause.** A store [took itself for restored](missing-receipt-in-another-store.md) whenever its last attach was not in the sender's list. No list can name the attaches of a copy, or tell when a late one commits.
After a move to a new stream, the list also had the wrong instance id. Correcting that id would have fixed none of the three cases.

**Fix.** The list is gone. Two facts replace it.

1. The outbox [syncs each owner that breaks the proof](unwritten-attach.md), so it can state that all owners of its pending messages were transactional and used this store. It adds the last one's epoch.
   If the store has a higher epoch, it only has later attaches, and each of those has recorded its own kind.
2. The connection's row keeps a digest of the token that its last attach presented. The digest is half of the attach id, so the row has the size that release 0.3.0 expects, and its gateways need send nothing new.

The epoch alone is no proof: a second restore can bring back a higher epoch of another history. `RestoreToALaterEpochProvesNothingAboutAnEarlierOwner` shows that.
The statement alone would be a proof after a restore too, but would give a wrong answer between two running copies of a store, which the epoch still detects in most cases.

**The oracle** now accepts such an `unknown` only after a rollback of that store. Its exemptions for copies of the outbox and for killed starts are gone.

**Cost.** None that is new: a request has about 19 bytes for the owner instead of the list, and a start writes one record less.
If the gateway or its last receiver ran release 0.3.0, a restored or cloned outbox still gives `unknown`, because nothing states the kind of its owners.

**Tests.** `ReceiptCoverageTest` and `MixedReceiversTest`, with planted bugs.
