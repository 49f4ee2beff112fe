package org.pullwire;

import java.time.Duration;
import java.util.List;

/** One connection, as seen from either end. The pending figures cover the whole backlog. */
public record ConnectionStatistics(
    String peerName,
    String receiverName,
    boolean connected,
    Limiter limiter,
    Duration oldestUnconfirmedAge,
    Duration oldestQueuedAge,
    long bufferedBytes,
    long pendingMessages,
    long pendingBytes,
    long deliveredMessages,
    long rejectedMessages,
    long deliveredBytes,
    long reconnects,
    List<PathStatistics> paths) {}
