package org.pullwire;

import java.util.List;

/**
 * A received message. It is an ordinary value, and stays valid after its settlement.
 *
 * @param senderName the name in the sender's verified certificate
 * @param redelivered whether this or another receiver may have handed the message over before
 * @param deliveryCount counts the hand-overs since this receiver took the connection
 * @param epoch grows each time that a receiver takes the connection
 */
public record Message(
    MessageId id,
    String senderName,
    String connectionName,
    long tag,
    byte[] payload,
    List<Header> headers,
    boolean ordered,
    boolean redelivered,
    int deliveryCount,
    long epoch,
    Priority priority) {}
