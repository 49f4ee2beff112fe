package org.pullwire;

import java.util.List;

/** A snapshot of a sender. Counters are cumulative since it was opened. */
public record SenderStatistics(
    long packetsSent,
    long packetsReceived,
    long invalidPackets,
    long retransmittedBytes,
    List<ConnectionStatistics> connections,
    HealthStatistics health) {}
