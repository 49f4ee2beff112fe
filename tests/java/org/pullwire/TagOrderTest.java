package org.pullwire;

import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

/** A waiting send keeps higher tags out of a directory outbox. */
class TagOrderTest extends EndpointCase {
  @Test
  void higherTagWaitsForASendWithALowerOne() throws Exception {
    byte[] large = new byte[1 << 16];
    Connection connection = connect(closeLater(
        buildDurableSender().outboxMaxSize(1 << 20).maxMessageSize(large.length).open()));
    int tag = fillBuffer(connection, large);
    Task<MessageId> lower =
        startTask(() -> connection.send(large, SendOptions.ofTag(tag))).waitUntilBlocked();
    SendOptions urgent = SendOptions.ofTag(tag + 2).withPriority(Priority.HIGH);
    assertTrue(connection.trySend(PAYLOAD, urgent).isEmpty());

    Task<MessageId> higher = startTask(() -> connection.send(PAYLOAD, urgent)).waitUntilBlocked();
    lower.thread().interrupt();
    assertInstanceOf(InterruptedException.class, lower.getFailure());
    higher.future().get();
    // The refused tag and the one behind it are still valid, and a tag that comes late is not.
    for (int offset : new int[] {0, 1, 4}) {
      connection.send(PAYLOAD, SendOptions.ofTag(tag + offset).withPriority(Priority.HIGH));
    }
    assertFails(
        ErrorCode.INVALID_ARGUMENT, () -> connection.send(PAYLOAD, SendOptions.ofTag(tag + 3)));
  }
}
