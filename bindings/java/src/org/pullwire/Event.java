package org.pullwire;

import java.util.List;
import java.util.Optional;

/**
 * A change in a connection or in the storage, or a report.
 *
 * @param peerName the connection's name at a sender, and the sender's name at a receiver
 * @param receiverName at a sender, the primary, standby or member that the event concerns
 * @param settledTags for OUTBOX_BEHIND, with the oldest stream first
 * @param priority at a sender, the class of the messages that the event concerns
 */
public record Event(
    EventKind kind,
    String peerName,
    String receiverName,
    Optional<ErrorCode> errorCode,
    String errorMessage,
    List<StreamRange> ranges,
    List<SettledTags> settledTags,
    Priority priority) {}
