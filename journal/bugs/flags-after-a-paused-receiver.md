# Flags in three recorded histories had a documented cause

No code changed. Three of 105 histories with a SQLite store had flagged first hand-overs that their checker does not allow, and were listed as a bug.

**Wrong guess.** They were first seen at a load average near 100, so the overload was blamed. They recurred in 9 of 9 runs on a quiet machine.

**Cause.** Every flagged message was in a directory outbox while an aggregator was paused for 3.0 to 3.4 s. A receiver that has not read its shared store for 1.25 s
flags such messages, as [guarantees.md](../../docs/guarantees.md#when-a-first-hand-over-is-flagged) states. The checker counts a pause as a network fault.

**Control.** The same seeds without pauses flagged none of 26,339 first hand-overs. When one pause of seed 5541018 was cut from 3.0 to 0.75 s, the flags of the gateway that
it had affected vanished.
