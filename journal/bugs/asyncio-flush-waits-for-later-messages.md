# A second asyncio `flush` also waited for later messages

**Found by** an independent tester (a model) who followed up other testers' leads.

**Symptom.** It raised `Timeout` although every message accepted before it had an outcome.

**Cause.** Flushes shared one thread, so the second began in the library only after the first had ended. Even the first
began only when its thread ran.

**Fix.** The library's `flush` has two steps. The adapter takes the first at the call, and polls the second, without a
thread. A thread per call would outlive each cancelled call.

**Test.** `test_overlapping_flushes_ignore_later_messages` in `tests/python/test_asyncio.py`.

**Cost.** A waiting `flush` wakes the loop every 50 ms.
