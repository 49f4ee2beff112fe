# An asyncio timeout did not end a `send` that waited for a failed disk

**Found by** the developer (a model) who made an accepted `send` [finish before its cancellation](../fork-and-cancellation.md).

**Symptom.** With a full or missing outbox, `asyncio.timeout` around `send` never returned.

**Cause.** The call waited for the sync however long that took.

**Fix.** Once the outbox has reported `storage_failed`, a cancelled `send` withdraws its message as a blocking one does at its timeout,
and raises a `CancelledError` without an id. With a working disk it still returns the id.

**Tests.** `test_a_timeout_withdraws_a_send_that_waits_for_a_failed_outbox`.

**Cost and limits.** A sync that hangs counts as failed only after 5 s.
