# `flush` and `close` never returned with a backlog above 65,536 messages

**Found by:** independent testers (models) of the outbox and of the bindings.

**Symptom:** The last 4,470 of 70,000 stored messages were never transmitted. The Go and Java gateways hung for good.

**Cause:** Unacknowledged outcomes filled the window, and the thread that would acknowledge them was waiting in `flush`.

**Fix:** The messages that a `flush` or `close` covers enter the window whatever the outcomes take. New messages are still refused
until outcomes are acknowledged.

**Test:** `BacklogTest.CloseDrainsMoreMessagesThanItsBufferHoldsOutcomes`.

**Cost:** During a `flush` without polling, memory holds one completion for each message that it covers.
