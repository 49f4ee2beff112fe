# `epoll_aggregator.c` confirmed messages that it could not print

**Found by** an independent tester (a model) of the bindings.

**Symptom.** With line-buffered output on a full disk, every message was `delivered` and none was printed.

**Cause.** It checked `fflush`, but a line-buffered stream fails in `printf`. Reading the other examples showed the same
kind of mistake: `asyncio_aggregator.py` confirmed with a closed output, `gateway.cpp` and `asio_gateway.cpp` exited
with 0 after a failed print, `line_gateway.py` did so after a rejection, and both line gateways dropped the earlier
outcomes at an oversized line.

**Fix.** Each print is checked before the message is settled. The gateways print the remaining outcomes after an error
too, and exit with 0 only if every line was delivered.

**Test.** `tests/python/test_example_errors.py`. The check in `asio_gateway.cpp` has none.

**Cost.** None.
