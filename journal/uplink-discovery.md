# Uplinks from the routing table, and a multi-homed receiver's replies

## Problem

A gateway with two default routes and default settings had one unbound socket. The kernel keeps using
the first route while its link has a carrier, so a failure inside that provider stopped the gateway.
An aggregator with two providers sent every reply by its first default route, whichever address had
been reached. `tests/command/test_multihoming.py` builds both cases in network namespaces.

The constraint is that nothing that worked may stop working: LAN and VPN routes, policy rules,
containers, asymmetric routes. The options below were compared by reasoning; only the chosen ones were
built, and nothing was timed.

## Sender

| Option | Result |
| --- | --- |
| Replace the unbound socket by one bound socket per default route | Rejected. A bound socket ignores the routes of other interfaces, so loopback, LAN and VPN destinations break, or leave through the provider. |
| Bound sockets for destinations on a default route, the unbound one for the rest | Rejected. Each wrong classification is an outage, and a route query cannot see everything (firewall marks, source ports). |
| Keep the unbound socket for every destination, and only add paths | Chosen. A wrong classification costs a dead or a missing extra path. |

The kernel classifies: `RTM_GETROUTE` with `RTM_F_FIB_MATCH` returns the entry that matched, after the
policy rules. An interface is an alternative if that entry is a default route of the main table, and the
same query restricted to the interface finds another. Parsing the tables ourselves would have
duplicated the kernel's rule evaluation.

Rules on `fwmark` or `sport` turn discovery off. A packet that the firewall marks for a tunnel would,
from a bound socket, skip the tunnel's table and leave through the provider. This also costs hosts
whose mark rules are unrelated; they name their uplinks.

A route with several next hops gives a bound uplink for each, beside the unbound one, because the
kernel's choice may depend on the port. Two controllers then share one link.

Discovery runs only while the default uplink is the application's only one, so `add_uplink` of an
interface that had been discovered succeeds as before.

## Receiver

| Option | Result |
| --- | --- |
| Always reply through the arrival interface | Rejected. It breaks a link that only receives, which works by the kernel's route. Packets that arrive on alternating interfaces would also look like constant migration. |
| Try one way, and switch on failure | Rejected. A receiver has no acknowledgement of most replies, and a handshake would need a timeout before it works as it did. |
| Send both ways, only where the two differ | Chosen. It has no state to be wrong, and the replay window drops the copy. |

The second way is the interface that has the address that was reached, which is stable, and not the
arrival interface. The cost is twice the control packets on those routes. The amplification limit counts
both copies. A host with one default route makes one `recv` per second and shard, and no query.

The first version passed the source address and the interface in `IPV6_PKTINFO`, as for IPv4. I guessed
that a recent kernel would obey both; on Linux 7.3 the IPv6 test timed out. With a source address, the
interface is only a preference among routes of one metric. Without one it is binding, so the copy now
names no source, and is sent only if the kernel would choose the address that was reached. A socket
bound to the device would have no such limit, but would also take that device's incoming packets
from the shards' sockets.

## Library

libmnl builds and parses the messages. libnl's caches would mirror whole tables, which is large on a
router. The sockets are opened by the library's own helper, so that a forked child does not keep them.
