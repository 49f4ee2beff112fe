package org.pullwire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Messages, their options and their outcomes. */
class MessageTest extends EndpointCase {
  @Test
  void everyFieldReachesBothEnds() throws Exception {
    Receiver receiver = closeLater(buildReceiver().knownHeaders("type").open());
    Sender sender = openSender();
    sender.connect("agg2", "127.0.0.1:1");
    Header[] headers = {new Header("type", "payment", true), new Header("trace", "7")};
    MessageId id = connect(sender).send(PAYLOAD,
        SendOptions.ofTag(-2).withOrdered(false).withHeaders(headers).withExpiresAt(Instant.MAX));

    receive(receiver).release();
    Delivery delivery = receive(receiver);
    assertFalse(delivery.isExpired());
    delivery.consume(new byte[] {0, -128});
    Message message = delivery.message();
    assertArrayEquals(PAYLOAD, message.payload());
    assertEquals(new Message(id, "gateway", "agg1", -2, message.payload(), List.of(headers), false,
        true, 2, 1, Priority.NORMAL), message);

    Completion completion = take(completions);
    assertArrayEquals(new byte[] {0, -128}, completion.reply());
    assertEquals(new Completion(id, -2, Outcome.DELIVERED, 0, "", completion.reply(), false,
        Cancellation.NONE, 1, Priority.NORMAL), completion);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4096, 4097, 4 << 20})
  void thePayloadIsCopied(int size) throws Exception {
    byte[] payload = new byte[size];
    new java.util.Random(size).nextBytes(payload);
    byte[] expected = payload.clone();
    connect(openSender()).send(payload);
    Arrays.fill(payload, (byte) 0);
    assertArrayEquals(expected, receive(openReceiver()).message().payload());
  }

  @Test
  void rejectionsHaveTheirCodesAndReasons() throws Exception {
    Receiver receiver = closeLater(buildReceiver().maxDeliveryCount(1).open());
    Connection connection = connect(openSender());
    connection.send(PAYLOAD);
    String reason = "no funds \ud83d\udcb6";
    receive(receiver).reject(42, reason);
    Completion rejected = take(completions);
    assertEquals(List.of(Outcome.REJECTED, 42, reason),
        List.of(rejected.outcome(), rejected.rejectionCode(), rejected.rejectionReason()));

    connection.send(PAYLOAD);
    receive(receiver).release();
    assertEquals(Completion.REJECTED_TOO_MANY_DELIVERIES, take(completions).rejectionCode());
    connection.send(PAYLOAD, SendOptions.DEFAULT.withHeaders(new Header("new", "1", true)));
    assertEquals(Completion.REJECTED_UNKNOWN_HEADER, take(completions).rejectionCode());
  }

  @Test
  void messagesExpireAndCanBeCancelled() throws Exception {
    Sender sender = openSender();
    Connection connection = connect(sender);
    connection.send(PAYLOAD, SendOptions.ofTag(1).withExpiresAt(Instant.EPOCH));
    sender.cancel(connection.send(PAYLOAD, SendOptions.ofTag(2)), TIMEOUT);
    openReceiver();
    sender.flush();
    assertEquals(Map.of(1L, Cancellation.EXPIRED, 2L, Cancellation.REQUESTED),
        completions.stream().collect(Collectors.toMap(Completion::tag, Completion::cancellation)));
  }

  @Test
  void aBatchReleasesWhatIsUnsettled() throws Exception {
    Receiver receiver = openReceiver();
    Connection connection = connect(openSender());
    MessageId first = connection.send(PAYLOAD);
    connection.send(PAYLOAD);
    Delivery released;
    try (DeliveryBatch batch = receiver.receiveBatch()) {
      released = batch.get(0);
      assertFails(ErrorCode.INVALID_ARGUMENT, () -> released.consume(new byte[1025]));
      assertFalse(released.isSettled());
    }
    assertThrows(IllegalStateException.class, released::consume);
    assertThrows(IllegalStateException.class, released::isExpired);
    assertEquals(first, receive(receiver).message().id());
  }

  @Test
  void aGroupKeepsTheOrderOfAKeyAndItsLastTag() throws Exception {
    GroupOptions options = new GroupOptions("ledger").member("agg1", PRIVATE_ADDRESS).laneCount(4)
        .sendBuffer(8 << 20);
    Receiver receiver = openReceiver();
    try (Sender sender = buildDurableSender().open()) {
      Group group = sender.connectGroup(options);
      assertEquals(OptionalLong.empty(), group.getLastStoredTag());
      for (int tag = 1; tag <= 20; tag++) {
        group.send(PAYLOAD, SendOptions.ofTag(tag).withKey(9));
      }
      for (int tag = 1; tag <= 20; tag++) {
        Delivery delivery = receive(receiver);
        assertEquals(tag, delivery.message().tag());
        delivery.consume();
      }
      group.flush(TIMEOUT);
      assertEquals(20, completions.size());
      assertEquals(group.getConnections().get(group.getMemberIndex(9)).index(),
          take(completions).connectionIndex());
      group.send(PAYLOAD, SendOptions.ofTag(21).withPriority(Priority.HIGH));
      receive(receiver).consume();
      group.flush(TIMEOUT);
    }
    try (Sender sender = buildDurableSender().open()) {
      Group group = sender.connectGroup(options);
      assertEquals(OptionalLong.of(21), group.getLastStoredTag());
      assertEquals(OptionalLong.of(21), group.getLastHighPriorityTag());
    }
  }

  @Test
  void anOutboxCanBeReadAndEmptied() throws Exception {
    Sender first = closeLater(buildDurableSender().open());
    MessageId id = connect(first).trySend(PAYLOAD, SendOptions.ofTag(5)).orElseThrow();
    assertTrue(first.awaitStored(id, TIMEOUT));
    assertFails(ErrorCode.TIMEOUT, () -> first.close(Duration.ZERO));

    Sender second = closeLater(buildDurableSender().open());
    assertEquals(List.of("agg1"), second.getRecoveredNames());
    OutboxEntry entry = second.readOutbox("agg1", 0).get(0);
    assertEquals(List.of(id, OptionalLong.of(5), true, true),
        List.of(entry.id(), entry.tag(), entry.pending(), entry.ordered()));
    assertArrayEquals(PAYLOAD, entry.payload().orElseThrow());
    assertEquals(List.of(5L), connect(second).getRecoveredState().pendingTags());
    closeAtOnce(second);

    try (Sender third = buildDurableSender().open()) {
      third.removeFromOutbox("agg1", id.sequence() + 1, TIMEOUT);
      assertEquals(List.of(), third.readOutbox("agg1", 0));
    }
  }

  @Test
  void anUrgentSendOvertakesABlockedOne() throws Exception {
    byte[] large = new byte[1 << 20];
    Sender sender =
        closeLater(buildDurableSender().maxMessageSize(1 << 20).outboxMaxSize(4 << 20).open());
    Connection connection = connect(sender);
    fillBuffer(connection, large);
    startTask(() -> connection.send(large)).waitUntilBlocked();
    connection.send(PAYLOAD, SendOptions.ofTag(99).withPriority(Priority.HIGH));

    Receiver receiver = openReceiver();
    waitUntil(() -> {
      Delivery delivery = receive(receiver);
      delivery.consume();
      return delivery.message().priority() == Priority.HIGH;
    });
    waitUntil(() -> take(completions).priority() == Priority.HIGH);
    closeAtOnce(sender);
    assertEquals(OptionalLong.of(99),
        connect(closeLater(buildDurableSender().open())).getRecoveredState().lastHighPriorityTag());
  }

  @Test
  void concurrentSendersGetEveryFuture() throws Exception {
    startConsuming(buildReceiver());
    Sender sender = closeLater(buildSender().outboxInMemory().maxMessageSize(1 << 16).open());
    Connection connection =
        sender.connect(new ConnectOptions("agg1", PRIVATE_ADDRESS).sendBuffer(1 << 16));
    List<Task<Void>> tasks = Stream.of(10, 100, 5000, 1 << 16).map(size -> startTask(() -> {
      List<CompletableFuture<Completion>> futures = new ArrayList<>();
      for (int tag = 0; tag < 200; tag++) {
        futures.add(connection.deliver(new byte[size], SendOptions.ofTag(tag)));
      }
      for (int tag = 0; tag < 200; tag++) {
        assertEquals(tag, futures.get(tag).get().tag());
      }
      return (Void) null;
    })).toList();
    for (Task<Void> task : tasks) {
      task.future().get();
    }
    assertEquals(800, completions.stream().map(Completion::id).distinct().count());
  }
}
