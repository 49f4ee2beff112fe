# A full disk under the consumer's tables raised no `storage_failed`

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** 99 messages waited for 30 s on a full PostgreSQL volume, with only `delivery_failing`.

**Cause.** A failure of `apply` was only logged. The receipt rows still fitted in their pages, so the store looked
healthy.

**Fix.** A worker raises `storage_failed` when a statement reports a full disk or an I/O error, and `storage_recovered`
at its next commit, or after 80 s without a retry.

**Tests.** `ConsumerVerdict.AFullDiskRaisesStorageFailedAlthoughTheReceiptsFit`.

**Cost and limits.** Statements on the native handle are not seen.
