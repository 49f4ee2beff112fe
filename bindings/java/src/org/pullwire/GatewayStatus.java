package org.pullwire;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The latest report of one outbox. Only the sender's name is verified.
 *
 * @param receiverName the receiver that stored the report
 * @param lag the age of the oldest pending message; if offline without one, of the last contact
 * @param oldestAcceptanceTime empty if no message is pending
 */
public record GatewayStatus(
    String senderName,
    String outboxName,
    String receiverName,
    String version,
    boolean online,
    OptionalLong lastStoredTag,
    Duration lag,
    long pendingMessages,
    long pendingBytes,
    Instant lastContactTime,
    Optional<Instant> oldestAcceptanceTime,
    Optional<Instant> certificateExpiryTime) {}
