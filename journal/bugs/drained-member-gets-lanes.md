# A drained member got lanes again

**Found by:** An independent tester (a model) of the operator's tools.

**Symptom:** After `group drain --wait` had succeeded, the member got messages, and some were handed over twice.

**Cause:** A draining member was a target for slow lanes like any other, and being idle it had the shortest wait. The move did not wait for held messages.

**Fix:** A draining member is a target only if the lane's own member has no outcome for any sender. A move from a member that makes progress is a drain.

**Cost:** None.

**Tests:** `MemberChoiceTest.SlowMemberThatMakesProgressIsDrainedWithoutARepeat` covers the repeats.
