# Ctrl-C during Python's `poll_completions` discarded outcomes

**Found by** an independent tester (a model) of the bindings.

**Symptom.** A program that caught `KeyboardInterrupt`, closed and polled again got 39 of 40 outcomes. `poll_events`
could lose events likewise.

**Cause.** The native call had taken the outcomes when the handler ran, and the exception replaced its result.

**Fix.** The native call appends to a list. After an exception the package keeps that list for the next poll, and
`fileno()` stays readable. Checking for signals in the native call would not do: one can arrive between that check and
the interpreter's.

**Test.** The two `test_an_interrupted_poll_*` in `tests/python/test_interrupts.py`.

**Cost.** A few more Python calls per poll. `fileno()` opens two more descriptors.
