package org.pullwire;

import java.time.Duration;

/** One path in the current session. Only the sender knows the rate, the MTU and the losses. */
public record PathStatistics(
    int index,
    String remoteAddress,
    String uplink,
    boolean usable,
    boolean tcp,
    Duration roundTripTime,
    long rate,
    int mtu,
    long packets,
    long bytes,
    long lostPackets) {}
