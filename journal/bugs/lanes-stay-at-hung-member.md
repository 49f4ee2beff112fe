# Lanes stayed at a hung member

**Found by:** An independent tester (a model) of sessions, and the simulator.

**Symptom:** With a `rate_cap` or a `memory_quota`, lanes never left a member whose application hung. Within 30 s of an outage of the database, they stayed for 17 s.

**Cause:** A connection with such a policy always counted as throttled, whatever its messages waited for. The peak waits of an outage held for four times its length at all other members.

**Fix:** Neither limit counts once a message that has arrived has waited 150 ms. A peak ends after 2 s once five later intervals have had outcomes.

**Cost:** None.

**Tests:** `RateCapDoesNotHideAHungApplication`, `MemberThatHangsSoonAfterAnOutageLosesItsLoad` and `HungMemberLosesItsLoadToBusyOnes` in `MemberChoiceTest`.
