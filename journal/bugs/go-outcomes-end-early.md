# Go reported the end of the outcomes while the handler still had some

**Found by** an independent tester (a model) of the clients.

**Symptom.** After a `Shutdown` that timed out, `ErrClosed` from `ReceiveCompletion`, and `Close`, a gateway with an outbox in memory had recorded about 380 of 1,000 outcomes.

**Cause.** `ReceiveCompletion` took the last poll for the end, although its outcomes were only queued for `HandleCompletion`. `Close` waited 1 s for that queue.

**Fix.** `ErrClosed` follows the handler's last call. With an outbox in memory, `Close` waits while the handler returns at least once a second; it cannot wait without a bound, because the handler may be its caller.

**Test.** `TestReceiveCompletionWaitsForTheHandler` and `TestCloseWaitsForTheOutcomesOfAnOutboxInMemory` in `tests/go/acknowledgement_test.go`.

**Cost.** None.
