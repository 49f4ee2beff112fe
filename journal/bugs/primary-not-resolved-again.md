# A sender never returned to a primary with a new address

- **Found by** an independent tester (a model) of the network.
- **Symptom.** It stayed at its standby, and probed the old address.
- **Cause.** Names were resolved again only on `connect_failed` or `disconnected`, and a failed return probe raises neither.
- **Fix.** Any failed attach at the primary resolves the connection's names again.
- **Test.** `test_primary_address_is_resolved_again`.
- **Cost.** One lookup per name and failed probe.
- **Regression,** found by an independent tester (a model) of this fix. Resolving the standbys' names too ended a working session
  whenever their DNS answer changed. Only the primary's are resolved now (`test_standby_is_not_resolved_with_the_primary`).
