# Timeouts from a time of long delay outlasted it

**Found by** a developer (a model), in work that was never released. Its test fails on `6d4566f` too.

**Symptom.** At a round trip of 4 s a sender with a standby never connected. After such a delay had ended, a failover
and the restart of a sender still took several of the old round trips.

**Cause.** The wait for each receiver's handshake grew to only 2.5 s. Silence was counted in path timeouts, and a
contest in four round trips, both of the remembered length.

**Fix.** The handshake's wait grows to 5 s, as without standbys. A session is silent after five unanswered seconds,
whatever its paths remember. A contest lasts at most one round trip plus 2 s.

**Test.** The three `LongDelayTest`s.
