# `pullwire fleet` lost a gateway's last tag after a changeover to lanes

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** LAST TAG was empty, while `get_last_stored_tag` returned 50.

**Cause.** The gateway's report had the tags of its open connections only. The drained connections of former members are report-only.

**Fix.** The report also has the tags of the names that are not connected, if they use the same store. It already had their backlogs. There is no cost.

**Test.** `FleetTest.AReportHasTheLastTagOfARemovedMember`.
