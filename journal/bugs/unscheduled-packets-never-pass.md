# A retransmission stayed unscheduled on a link that dropped all such packets

**Found by** a developer (a model) of attaches, with seed 13036585 of the fault simulator.

**Symptom.** Behind an ingress rule, one message was transmitted again for ever while another sender kept the link full.

**Cause.** A lost unscheduled packet's bytes entered the backlog as new, and were assigned to unscheduled packets again. The rule let none pass, and
the receiver saw no reason to withdraw its offer.

**Fix.** After 64 lost unscheduled packets without any acknowledged data, the path uses only link credit until data is acknowledged.

**Test.** That seed in `RegressionSeedTest`.

**Cost.** After such a loss, the rest of that flight waits a round trip for its grant.
