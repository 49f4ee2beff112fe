# Go's `Consume` returned `ErrClosed` for a message that was then delivered

**Found by** an independent tester (a model) of the clients.

**Symptom.** With `Close` beside goroutines that consumed, 59 to 117 such messages in 25 closes never came again.

**Cause.** The error came from a flag that `Close` set before the native close, and that `Consume` read after its native call.

**Fix.** A verdict holds a read lock, and `Close` holds the write lock during the native close. So a verdict either precedes the close and returns nil, or has no effect.
Releasing the message instead would have counted toward `MaxDeliveryCount`.

**Test.** `TestConsumeThatFailsDuringCloseHasNoEffect` in `tests/go/acknowledgement_test.go`.

**Cost.** One read lock for each call. A verdict waits for a running `Close`.
