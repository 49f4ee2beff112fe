# One sender's rejected messages delayed the others

**Found by** the developer (a model) who examined the cost of [deciding each rejection
alone](rejection-on-uncommitted-state.md).

**Symptom.** A healthy sender's messages waited until another sender's whole backlog had been rejected.

**Cause.** A worker had one queue, and each rejected or failing message takes transactions of its own.

**Fix.** Senders take turns in a worker's batches. One with four or more such messages in a batch gets a smaller part of
the next ones, which grows again after batches without any.

**Tests.** `ConsumerProgress.ABacklogOfRejectedMessagesDoesNotDelayAnotherSender`.

**Cost and limits.** The first such batch still runs to its end. A sender with many rejections is itself as slow as
before.

**Not reproduced:** one of 48 runs of a tester's load ended with 929 messages still pending after 90 s. In that load every 97th message
fails each attempt with a probability of 0.7, and holds up its successors during its backoff. A simulation of that backoff gives a wait
of 90 s for about one such message in 200,000, or roughly one run in 1,000, so it is a possible cause and not a shown one.
