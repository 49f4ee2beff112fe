# A provider whose router was down once was not used again

- **Found by** an independent tester (a model) of the network.
- **Symptom.** With two default routes and no `uplinks`, the second provider's outage stopped a gateway although the first worked
  again. With IPv6, a first router that was down at the start left the backup without a UDP path.
- **Cause.** The kernel moves its default route by the routers' neighbor state, with no netlink notification. Discovery had cached
  which interface was the kernel's, and gave that one no path of its own.
- **Fix.** A sender with several default routes queries them again each second. An interface keeps its path when the kernel's
  route moves to it, since IPv6 moves back and forth while it probes a router.
- **Test.** `test_recovered_provider_is_used` and `test_ipv6_backup_is_used_from_the_start`.
- **Cost.** Up to three netlink requests per interface, destination and second. After a router's outage two paths can share one
  interface.
