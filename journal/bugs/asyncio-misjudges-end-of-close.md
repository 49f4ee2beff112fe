# The asyncio adapters misjudged when their endpoint had closed

**Found by** an independent tester (a model) of the bindings.

**Symptom.** Cancelling `close` lost 8 of 10 outcomes, and `deliver` said that messages in memory stayed pending. `async
for` never ended when the wrapped endpoint was closed directly.

**Cause.** An adapter counted as closed when its own `close` coroutine ended, whatever the endpoint's state.

**Fix.** It waits for the endpoint's flag, through a descriptor. A cancelled `close` drains on and reports its outcomes.
A cancelled exit from `async with` closes at once.

**Test.** `tests/python/test_asyncio_close.py`.

**Cost.** One more descriptor per adapter, which a receiver registers for each wait.
