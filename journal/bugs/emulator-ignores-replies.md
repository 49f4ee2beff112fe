# The lab gave its emulator too few shards for small messages

**Found by:** A review (a model) of the overload runs.

**Symptom:** With many receivers and small messages, a shard fell behind. The run was invalid, and could end with `no_outcome` violations.

**Cause:** `estimate_packet_rate` counted only the packets to the aggregators. A pullwire shard also carries the replies on the same thread. In the simulator, a message
of 2 KiB takes about 2.2 packets up and 2.3 to 3.4 down. One of the peak's mix takes 14 to 16 up and 1.5 to 5.1 down.

**Fix:** The estimate adds three replies for each message. The limit of 80,000 packets/s had been measured beside about a quarter as many replies, so a pullwire shard now
counts as 100,000 of both directions. The plan for `peak.toml` is unchanged. The TCP peers have a thread for each direction, and keep their estimate.

**Cost:** A run with small messages takes more CPUs for the emulator, and polls from a lower rate on.

**Test:** `CpuPlanTest.CountsTheRepliesToSmallMessages`.
