# The example gateway repeated all batches at its second start after a wipe

- **Found by** an independent tester (a model) of the bindings.
- **Symptom.** After a wiped outbox the first start sent nothing, correctly, and the second sent all 50 batches again.
- **Cause.** Its next poll acknowledged `outbox_behind`, the only record of its position until it stored a batch.
- **Fix.** It sets `explicit_acknowledgement`, and acknowledges once a new batch is stored.
- **Test.** `LedgerExample.NoStartAfterAWipedOutboxRepeatsABatch`.
