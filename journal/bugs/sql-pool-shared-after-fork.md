# Forked children shared their parent's pooled connections

**Found by** an independent tester (a model) of the bindings.

**Symptom.** Workers that were forked after `open_receipt_store` read each other's answers.

**Cause.** The pool was not bound to a process.

**Fix.** A child starts a pool of its own, and neither uses nor closes the inherited one.

**Tests.** `PostgresStore.AForkedChildUsesConnectionsOfItsOwn`.

**Cost and limits.** The inherited pool's memory is never freed in the child.
