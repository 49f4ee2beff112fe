# `Shutdown` in a Go consumer's `HandleEvent` never returned

**Found by** an independent tester (a model) of the clients.

**Symptom.** The call had not returned after 20 s.

**Cause.** The close joins the consumer's event thread, which waited for the handler until `Close`.

**Fix.** Once `Shutdown` has begun, that thread waits 1 s for the handler. It then skips the remaining events, and later acknowledgements return `ErrClosed`, so the reports come again after a restart.

**Test.** `TestHandleEventMayShutDownItsConsumer` in `tests/go/callbacks_test.go`.

**Cost.** None.
