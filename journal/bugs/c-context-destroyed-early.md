# `pullwire_receiver_close` called `destroy_context`

**Found by** an independent tester (a model) of the bindings.

**Symptom.** A caller that had freed the store's handle, and used its context until it freed the receiver, used freed
memory.

**Cause.** `close` releases the store, so that a directory is unlocked.

**Fix.** The C handles of a receiver and of its messages keep a custom store alive.

**Test.** `CustomStore.ContextOutlivesItsReceiversAndTheirMessages`.

**Cost.** One reference count per message of a custom store.
