package org.pullwire;

/**
 * The result of a replayed message, which replaces that of its {@link Completion}.
 *
 * @param outcome equals {@code previousOutcome} if only the reply has changed
 */
public record ChangedOutcome(
    MessageId id,
    long tag,
    Outcome previousOutcome,
    Outcome outcome,
    int rejectionCode,
    String rejectionReason,
    byte[] reply,
    boolean replyDropped) {}
