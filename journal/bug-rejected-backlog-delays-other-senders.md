# One sender's rejected messages delayed the others

**Found by** the developer (a model) who examined the cost of [deciding each rejection
alone](bug-rejection-on-uncommitted-state.md).

**Symptom.** A healthy sender's messages waited until another sender's whole backlog had been rejected.

**Cause.** A worker had one queue, and each rejected or failing message takes transactions of its own.

**Fix.** Senders take turns in a worker's batches. One with four or more such messages in a batch gets a smaller part of
the next ones, which grows again after batches without any.

**Tests.** `ConsumerProgress.ABacklogOfRejectedMessagesDoesNotDelayAnotherSender`.

**Cost and limits.** The first such batch still runs to its end. A sender with many rejections is itself as slow as
before.
