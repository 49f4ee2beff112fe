# An asyncio `send` outlasted the start of a close, or raised although it sent

**Found by** an independent tester (a model) of the clients.

**Symptom.** A `send` that waited for space got `Closed` only at the end of the drain. By reading: if no thread could be started for the withdrawal of a cancelled `send`, the call raised and the message was sent.

**Cause.** The start of a drain raised no event, and the adapter tries again only after one. The failure of the thread's start was not handled.

**Fix.** `close` raises `writable` for each connection that has refused a message, in every language. Without a thread, the adapter makes the short call itself. Any exception after the acceptance has the `message_id`.

**Test.** `test_close_refuses_a_send_that_waits_for_space` and `test_cancelled_send_needs_no_thread` in `tests/python/test_asyncio_faults.py`.

**Cost.** None.
