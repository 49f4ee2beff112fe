# Python acknowledged a report whose handler had raised or was still running

**Found by** an independent tester (a model) of the clients.

**Symptom.** The `on_event` of an asyncio adapter or of a consumer raised for `outbox_behind`, or the process was killed while the coroutine that it had returned was waiting. The report
did not come again. A consumer never ran such a coroutine.

**Cause.** An adapter's next poll acknowledged the report, whatever the handler had done. The consumer's native code discarded the exception.

**Fix.** The native endpoints acknowledge only on request, and the package makes that request: at the next blocking poll as before, or when an adapter's handler and its coroutine
have finished. It is omitted while it would cover a report that the handler has yet to get. A failed report comes again each second. A consumer runs a returned coroutine on its own thread.

**Test.** `tests/python/test_event_handlers.py`.

**Cost.** None for a message.
