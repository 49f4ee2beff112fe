# Lanes moved without a fault

**Found by:** The simulator, and runs on a saturated PostgreSQL server.

**Symptom:** Lanes left and returned in bursts on hosts that pause. At the limit of the database, members admitted over 500 drains in 34 s.

**Cause:** A member's median wait counted from the length of one pause, and a move went ahead after that wait had ended. A queue that stood from a member's start became its base wait.

**Fix:** See [the admission of moves](../move-admission.md#fewer-moves-without-a-fault).

**Cost:** A member whose application always takes 2 s refuses placements for its first 35 s, and rebalancing for 80 s.

**Tests:** `MoveAdmissionTest`, `MovePolicyTest` and `GroupOverloadTest.KeepsItsGoodputAtTheLimitOfTheDatabase`.
