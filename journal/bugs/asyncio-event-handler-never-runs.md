# An `async def on_event` was accepted and never run

**Found by** an independent tester (a model) of the bindings.

**Symptom.** The adapter acknowledged `outbox_behind`, which the application had not seen.

**Cause.** The adapter called the handler and discarded the coroutine.

**Fix.** The adapters refuse a coroutine function with `TypeError`, as the consumer does, because the next poll
acknowledges a report. A coroutine that a plain function returns cannot be refused in time, and is run as a task.

**Test.** The two tests of event handlers in `tests/python/test_asyncio.py`.

**Cost.** None.
