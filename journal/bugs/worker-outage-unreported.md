# A worker that could not connect raised no event

**Found by** an independent tester (a model) of the stores.

**Symptom.** At its role's connection limit, a primary kept its gateways beside a healthy standby, with one log line.

**Cause.** The receiver judges its store only by its own requests, which the pooled connections still served.

**Fix.** After 1 s of outage a worker releases its messages, and the store fails its writes until that worker has
connected. The receiver then raises `storage_failed`, and senders move to their standbys.

**Tests.** `ConsumerProgress.AWorkerThatCannotConnectRaisesStorageFailed`.

**Cost and limits.** One worker's outage stops the whole consumer, also for the gateways of the other workers.
