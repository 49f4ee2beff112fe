# The lab's gateways exited at their first high message

**Found by** a run of `elastic-group.toml` on real sockets.

**Symptom.** With `durable` and `urgent_fraction`, the gateways ended with "tag is 1, which was never sent, but tag 4294967301 has been accepted".

**Cause.** The lab gives each priority its own range of tags, and left `increasing_tags` set. A directory outbox had begun to refuse tags that do not increase. No test ran both priorities on real sockets.

**Fix.** Those gateways set `increasing_tags` to false.

**Cost.** Their receivers no longer record tags, so such a run does slightly less work than one without priorities.

**Test.** `LabTest.DurableGatewaysSendBothPriorities`.
