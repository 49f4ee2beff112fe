# Moves between members sustained an overload

**Found by:** A run of the main job at full size, and an independent tester (a model) of overload.

**Symptom:** At 320,000 messages/s a group confirmed under half of its load. With links at 96%, the backlog grew after a restart.

**Cause:** Gateways moved lanes to any member that was less slow, took them over after 150 ms, and resent what had arrived. A late drain lost its target.

**Fix:** The target admits and paces each move. [The decision](../move-admission.md) has the options that failed.

**Cost:** One more round trip before a move, and about 190 ms in the worst second of `slow-member-link`. The attach has two new optional parameters.

**Tests:** `GroupOverloadTest.KeepsItsGoodputAtTheLimitOfTheDatabase`, `MoveAdmissionTest`, and `FullLinksOfUnevenSizesMoveNothing` and `ReturnTransfersNoMessageTwice` in `MemberChoiceTest`.
