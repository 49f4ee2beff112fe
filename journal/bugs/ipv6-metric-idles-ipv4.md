# An IPv6 metric made an uplink a backup for IPv4

- **Found by** an independent tester (a model) of the network.
- **Symptom.** An uplink with an equal IPv4 metric carried no payload to an IPv4 receiver.
- **Cause.** An interface was a backup if it was one in either IP version.
- **Fix.** Each path takes the role that its uplink has in the destination's IP version.
- **Test.** `test_ipv6_metric_does_not_apply_to_ipv4`.
- **Cost.** None.
