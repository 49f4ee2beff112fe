package org.pullwire;

import java.time.Duration;
import java.util.List;

/**
 * One connection, as seen from either end. The pending figures cover the whole backlog.
 *
 * @param replayWindow at a sender, each message whose outcome is younger than this is retained
 * @param storeGeneration the latest promotion that the connection has seen, or 0
 */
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
    List<PathStatistics> paths,
    long retainedMessages,
    long retainedBytes,
    Duration replayWindow,
    long replayPendingMessages,
    long storeGeneration) {}
