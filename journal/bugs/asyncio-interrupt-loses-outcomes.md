# A signal handler that raised made an `AsyncSender` drop outcomes

**Found by** an independent tester (a model) of the clients.

**Symptom.** A busy gateway called `sys.exit` from its SIGTERM handler, and then closed and read its outcomes. In about 1 of 10 exits, 31 to 249 messages had none.

**Cause.** The adapter iterated over the list that a poll had returned, and the exception dropped the rest of that list.

**Fix.** Polled items stay in the adapter until an operator has moved them, because Python runs a signal handler only at calls and loops. After an exception the reader runs again.
The test then found that an exception between `set` and `clear` of an `asyncio.Event` made each waiting task spin, so the adapter keeps its own list of waiters.

**Test.** `test_interrupt_at_any_call_loses_no_outcome` in `tests/python/test_asyncio_faults.py` raises at each call of the reader in turn.

**Cost.** None.
