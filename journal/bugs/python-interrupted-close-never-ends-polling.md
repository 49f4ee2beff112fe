# After an interrupted `close`, Python's `poll_completions` never raised `Closed`

**Found by** an independent tester (a model) of the bindings.

**Symptom.** After Ctrl-C during the drain of `with Sender`, a polling thread spun and the process never exited.
`release_outbox` had the same effect.

**Cause.** The package marked the sender as closed only when its own wait for `close` returned.

**Fix.** The thread that runs `close` sets a flag, as does `release_outbox`. An interrupted exit from `with` closes at
once.

**Test.** `test_polling_ends_*` and `test_an_interrupted_exit_from_with_closes_at_once` in
`tests/python/test_interrupts.py`.

**Cost.** None.
