# Lanes waited for members that did not serve them

**Found by** an independent tester (a model) of sessions, by random fault seeds, and by a review of the manual.

| How it showed | Cause | Fix | Test in `LaneTest` |
| --- | --- | --- | --- |
| After a restart, lanes waited 40 s for a member whose `authorize` blocked. | The standby session started only after the first timeout of 20 s, when the lanes had already returned to that member. | It starts after 18 s without a session. | `LanesWaitForOneTimeoutAtAMemberWhoseAuthorizeBlocks` |
| An idle lane sent no handshake for 10 minutes, and did not follow its list (seed 970074934). A refused gateway did not attach (seed 1100090372). | A backup uplink counted as in use only for a member that had had a session over it. Three wrong list entries used up the backup's idle budget for longer than that. | A backup counts as in use if it is the only uplink that is not known to be down. | `IdleLanesOnABackupUplinkLeaveADrainingMemberPastManyThatRefuse` |
| A lane left a draining member only after 5 s for each dead member that it ranked higher. | Each probe had the timeout for a receiver without alternatives. | A probe gets 0.5 s or three round trips if a later candidate has a session that answers. | `LaneLeavesADrainingMemberSoonPastManyThatAreDead` |

**Failed.** The standby session first started after 10 s. In a simulated cold start of 1,400 gateways that took longer than that, its handshakes raised the discarded ones from 2,658 to 4,401, and the run no longer drained.

**Cost.** While only a backup works, its failing handshakes have the pauses of an ordinary uplink.
