# The documented Python loop reordered messages after a caught exception

**Found by** an independent tester (a model) who followed up other testers' leads.

**Symptom.** Inside `try` and `except`, it committed 2, 3, 4, 5, 1. Without later messages, the failed one never came
again.

**Cause.** The exception released the rest of the batch, but the loop variable kept the failed message until a later one
replaced it.

**Fix.** The iterators of a batch and of `AsyncReceiver` notice an exception that ends their loop. The next receive of
that thread or task releases its unsettled messages, unless they have more references than the loop's variable and list
account for. Releasing at once would break handlers that reject the message, and releasing regardless would break those
that keep it.

**Test.** `tests/python/test_failed_loops.py`.

**Cost.** A Python call per message. If the loop's function has returned, one reference that the application keeps is
taken for the loop variable: that message comes again, flagged, and using the old object raises `ValueError`. A message
from `receive` belongs to no loop, and stays held while its variable does.
