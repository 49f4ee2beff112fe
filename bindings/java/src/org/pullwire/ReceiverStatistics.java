package org.pullwire;

import java.util.List;

/** A snapshot of a receiver. Counters are cumulative since it was opened. */
public record ReceiverStatistics(
    long packetsReceived,
    long packetsSent,
    long invalidPackets,
    long trimmedPackets,
    long socketDrops,
    long revocations,
    long handshakes,
    long failedHandshakes,
    long consumedMessages,
    long rejectedMessages,
    long connectionCount,
    long unconsumedBytes,
    long peakUnconsumedBytes,
    long memoryBudget,
    long linkEstimate,
    long unacknowledgedReports,
    long unscheduledBytes,
    long lostUnscheduledBytes,
    long ingressRuleFailures,
    CreditStatistics credit,
    List<ConnectionStatistics> connections,
    HealthStatistics health) {}
