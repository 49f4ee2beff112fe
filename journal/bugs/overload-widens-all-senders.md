# An overloaded member made all gateways widen at once

**Found by** an independent study (by a model) of overload.

**How it showed.** With eight members on one CPU, a load of 48,000 messages/s lowered the goodput from 12,000 to between 277 and 10,439 messages/s, with thousands of lane moves.

**Cause.** A member that was behind its sockets cut its link estimate. The gateways divided their load by that estimate, and widened. Their handshakes and attaches took the CPU, which cut the estimate again.

**Fix.** A member reports its link's capacity, which no overload lowers. [lane-width.md](../lane-width.md) has the other options.

**Cost.** If a link becomes slower for good, a member without `link_rate` reports the former capacity until it restarts.

**Test.** `LaneTest.OverloadOfTheMembersDoesNotWiden`.
