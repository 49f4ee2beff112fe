# Small messages took all space that a large `send` waited for

**Found by:** an independent tester (a model) of the reports.

**Symptom:** A message of 4 MiB timed out after 30 s, while 115 MiB of another thread passed through the buffer.

**Cause:** Waiting calls had no order.

**Fix:** They take turns in the order of arrival, and `try_send` does not pass them. A thread keeps its turn for 10 ms after a
timeout, because the Python module waits in slices.

After each turn, `try_send` may take as much as that turn did; without that, busy waiting threads starved it.

**Test:** `SendWaitTest.SmallMessagesDoNotTakeTheSpaceThatALargeOneWaitsFor`.

**Cost:** A small message waits behind a large one although it would fit.
