# Overloaded runs with lanes had violations of unknown kinds

**Found by** two [real runs](../lanes.md) that did not drain, with 127,456 and 46,938 violations whose kinds nobody recorded.

**Reproduction.** Each scenario ran once on real sockets, pinned to 6 cores of a busy machine, with 300 gateways in 30 processes, `messages_per_s = 2400` and `drain_timeout_s = 10`.

| Scenario | Offered | Delivered | Violations |
| --- | --- | --- | --- |
| `elastic-group.toml` | 844,841 | 40,591 | 804,838, all `no_outcome` |
| `group-failover.toml` with 8 lanes | 767,747 | 24,821 | 743,122, all `no_outcome` |

**Cause.** The load exceeded what those cores carry, and each message without an outcome at the drain timeout counts as a violation. The counts exceed the unconfirmed messages by those that were confirmed after that timeout.
The checker tests every kind for each message, so `no_outcome` hides no other.

Nothing was lost, repeated or reordered, so there is no fix and no new test. The records of the two earlier runs are gone, so their kinds stay unknown.
