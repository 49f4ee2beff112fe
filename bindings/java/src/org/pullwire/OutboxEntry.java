package org.pullwire;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A message in a directory outbox, or its unacknowledged outcome.
 *
 * @param tag empty if damage has destroyed it
 * @param pending whether the message has no outcome yet
 * @param payload of a pending message that is neither cancelled nor damaged
 */
public record OutboxEntry(
    MessageId id,
    OptionalLong tag,
    boolean ordered,
    boolean pending,
    Optional<byte[]> payload,
    List<Header> headers,
    Outcome outcome,
    int rejectionCode,
    String rejectionReason,
    byte[] reply,
    Cancellation cancellation) {}
