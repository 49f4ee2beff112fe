# `claim_receipts` swallowed Ctrl-C and `sys.exit()`

**Found by** an independent tester (a model) of the bindings.

**Symptom.** The application got a `storage` error, retried and went on. `purge_receipts` and `import_legacy_receipts`
did the same.

**Cause.** Every exception from a store's method became a storage error, also on the application's own thread.

**Fix.** On that thread, one that is not an `Exception` is raised again once the library's call has ended.

**Test.** `test_an_interrupt_in_a_store_method_reaches_the_caller` in `tests/python/test_interrupts.py`.

**Cost.** None.
