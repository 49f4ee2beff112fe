# `--allow gw1` admitted the different sender `GW1`

**Found by** an independent tester (a model) of networks and certificates.

**Symptom.** That sender delivered into a directory of its own, outside the policy of `gw1`.

**Cause.** The patterns were matched without regard to case, and sender names are case-sensitive.

**Fix.** They are matched exactly.

**Test.** `test_allow_is_case_sensitive`.
