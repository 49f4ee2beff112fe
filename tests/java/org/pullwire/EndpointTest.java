package org.pullwire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Options, errors, events, reports and statistics. */
class EndpointTest extends EndpointCase {
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();

  @Test
  void everyOptionHasItsField() throws Exception {
    Path keyLog = directory.resolve("keys");
    Receiver receiver = startConsuming(buildReceiver().receiptDirectory(directory.resolve("store"))
        .linkRate(1 << 27).linkBuffer(1 << 20).memoryBudget(1 << 24).standingCredit(0).ioThreads(1)
        .maxConnections(5).maxDeliveryCount(9).serverId(255).knownHeaders("a").ingressRule(false)
        .maxMessageSize(1 << 20).udpOnly(true).auditDirectory(directory.resolve("audit"))
        .auditMaxSize(1 << 30).explicitAcknowledgement(true).maxMetricPeers(1));
    Sender sender = closeLater(buildDurableSender().outboxName("first").outboxMaxSize(1 << 26)
        .uplink(Uplink.ofLocalAddress("127.0.0.1")).increasingTags(false).keyLogFile(keyLog)
        .compression(Compression.ZSTD).maxMessageSize(1 << 20).udpOnly(true).open());
    sender.addUplink(Uplink.ofInterface("lo").asBackup());
    sender.removeUplink(Uplink.ofInterface("lo").asBackup());
    sender.setCredentials(loadCredentials("gateway"));
    receiver.setCredentials(loadCredentials("agg1"));
    receiver.setSenderPolicy("gateway", new SenderPolicy(2, 1 << 26, 1 << 22, false));
    receiver.setLinkRate(1 << 26);
    receiver.pause();
    receiver.resume();
    Connection connection = sender.connect(new ConnectOptions("agg1", PRIVATE_ADDRESS)
        .standby("agg2", "127.0.0.1:1").sendBuffer(1 << 20).diagnostic(false));
    connection.announce(100, Duration.ZERO);
    assertEquals(Outcome.DELIVERED,
        connection.deliver(PAYLOAD, SendOptions.DEFAULT).get().outcome());
    assertEquals(List.of(PRIVATE_ADDRESS), receiver.getAddresses());
    assertTrue(Files.readString(keyLog).contains("TRAFFIC_SECRET"));
    assertTrue(Files.isDirectory(directory.resolve("audit")));
  }

  @Test
  void invalidArgumentsNameTheParameter() {
    assertEquals("server_id is 256; expected 0 to 255",
        assertFails(ErrorCode.INVALID_ARGUMENT, buildReceiver().serverId(256)::open).getMessage());
    assertFails(ErrorCode.INVALID_ARGUMENT, buildReceiver().memoryBudget(-1)::open);
    assertFails(ErrorCode.INVALID_ARGUMENT, buildSender()::open);
    assertFails(ErrorCode.INVALID_ARGUMENT,
        Sender.builder(loadCredentials("gateway")).outboxInMemory()::open);
    assertFails(ErrorCode.STORAGE, buildReceiver().keyLogFile(directory)::open);
    assertThrows(PullwireException.class, () -> Credentials.parsePem("", "", "", null, null));
    Sender sender = openSender();
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> sender.connect("agg1\0x", PRIVATE_ADDRESS));
    Connection connection = connect(sender);
    assertThrows(NullPointerException.class, () -> connection.send(null));
    assertFails(ErrorCode.MESSAGE_TOO_LARGE, () -> connection.send(new byte[5 << 20]));
    fillBuffer(connection, new byte[1 << 20]);
    assertFails(ErrorCode.TIMEOUT,
        () -> connection.send(new byte[1 << 20], SendOptions.DEFAULT, Duration.ofMillis(-1)));
    assertFails(ErrorCode.TIMEOUT, () -> connection.flush(Duration.ofMillis(1)));
  }

  @Test
  void anEncryptedKeyNeedsItsPassphrase() throws Exception {
    Path source = Path.of(System.getProperty("test.credentials"), "gateway");
    Path certificate = source.resolve("certificate.pem");
    Path authority = source.resolve("authority.pem");
    Path key = directory.resolve("encrypted.pem");
    assertEquals(0, new ProcessBuilder("openssl", "pkey", "-aes256", "-passout", "pass:secret",
        "-in", source + "/private_key.pem", "-out", key.toString()).start().waitFor());
    assertThrows(PullwireException.class, () -> Credentials.loadFiles(certificate, key, authority));
    assertEquals("gateway",
        Credentials.loadFiles(certificate, key.toString(), authority, null, "secret").name());
    assertEquals("gateway", Credentials.parsePem(Files.readString(certificate),
        Files.readString(key), Files.readString(authority), null, "secret").name());
  }

  @Test
  void statisticsAndMetricsCountMessages() throws Exception {
    Receiver receiver = startConsuming(buildReceiver());
    receiver.setMemoryBudget(1 << 25);
    Sender sender = openSender();
    Connection connection = connect(sender);
    connection.deliver(PAYLOAD, SendOptions.DEFAULT).get();
    connection.setInputBacklog(7, 700, Duration.ofHours(1));

    ConnectionStatistics peer = sender.getStatistics().connections().get(0);
    assertEquals(List.of("agg1", 1L, 3L, 7L), List.of(
        peer.peerName(), peer.deliveredMessages(), peer.deliveredBytes(), peer.pendingMessages()));
    assertEquals(1, peer.oldestUnconfirmedAge().toHours());
    assertEquals(PRIVATE_ADDRESS, peer.paths().get(0).remoteAddress());
    assertTrue(sender.getStatistics().health().certificateExpiryTime().isAfter(Instant.now()));
    assertEquals(1 << 25, receiver.getStatistics(false).memoryBudget());
    waitUntil(() -> receiver.getStatistics(true).connections().size() == 1);
    assertTrue(sender.formatMetrics().contains("_delivered_messages_total{peer=\"agg1\"} 1\n"));
    waitUntil(() -> receiver.formatMetrics().contains("_consumed_messages_total 1\n"));
  }

  @Test
  void authorizeRefusesAfterAnError() throws Exception {
    AtomicBoolean isFailing = new AtomicBoolean(true);
    startConsuming(buildReceiver().authorize(name -> {
      if (isFailing.get()) {
        throw new StackOverflowError();
      }
      return name.equals("gateway");
    }));
    Sender sender = closeLater(buildSender().outboxInMemory().onEvent(events::add).open());
    connect(sender).send(PAYLOAD);
    waitUntil(() -> take(events).errorCode().equals(Optional.of(ErrorCode.UNAUTHORIZED)));
    isFailing.set(false);
    assertEquals(Outcome.DELIVERED, take(completions).outcome());
  }

  @Test
  void aRefusedSendIsFollowedByAnEvent() throws Exception {
    Sender sender = closeLater(buildSender().outboxInMemory().onEvent(events::add).open());
    fillBuffer(connect(sender), new byte[1 << 20]);
    startConsuming(buildReceiver());
    assertEquals("agg1", takeEvent(events, EventKind.WRITABLE).peerName());
  }

  @Test
  void aReportComesAgainUntilItsHandlerReturns() throws Exception {
    Receiver first = startConsuming(buildReceiver().receiptDirectory(directory.resolve("store")));
    MessageId id;
    try (Sender sender = buildDurableSender().open()) {
      id = connect(sender).deliver(PAYLOAD, SendOptions.DEFAULT).get().id();
    }
    first.close();
    BlockingQueue<Event> receiverEvents = new LinkedBlockingQueue<>();
    Receiver second = startConsuming(
        buildReceiver().receiptDirectory(directory.resolve("empty")).onEvent(receiverEvents::add));

    try (Sender sender = buildDurableSender().onEvent(event -> {
      events.add(event);
      throw new AssertionError("injected");
    }).open()) {
      connect(sender);
      Event report = takeEvent(events, EventKind.RECEIPTS_LOST);
      assertTrue(report.ranges().contains(
          new StreamRange(id.streamId(), id.sequence(), id.sequence() + 1)), report.toString());
      assertEquals(report, takeEvent(events, EventKind.RECEIPTS_LOST));
    }
    second.acknowledgeLostReceipts(takeEvent(receiverEvents, EventKind.RECEIPTS_LOST).peerName());

    // Each start repeats the report, until a handler has returned.
    events.clear();
    try (Sender sender = buildDurableSender().onEvent(events::add).open()) {
      Connection connection = connect(sender);
      takeEvent(events, EventKind.RECEIPTS_LOST);
      connection.deliver(PAYLOAD, SendOptions.DEFAULT).get();
    }
    events.clear();
    try (Sender sender = buildDurableSender().onEvent(events::add).open()) {
      connect(sender).deliver(PAYLOAD, SendOptions.DEFAULT).get();
    }
    assertFalse(events.stream().anyMatch(event -> event.kind().isReport()), events.toString());
  }

  @Test
  void aWipedOutboxIsReportedWithItsSettledTags() throws Exception {
    Receiver receiver = startConsuming(buildReceiver());
    try (Sender sender = buildDurableSender().outboxName("main").open()) {
      connect(sender).send(PAYLOAD, SendOptions.ofTag(17));
    }
    Sender sender = closeLater(buildSender().outboxDirectory(directory.resolve("empty"))
        .outboxName("main").explicitAcknowledgement(true).onEvent(events::add).open());
    connect(sender).deliver(PAYLOAD, SendOptions.ofTag(18)).get();
    assertEquals(OptionalLong.of(17),
        takeEvent(events, EventKind.OUTBOX_BEHIND).settledTags().get(0).throughTag());
    sender.acknowledgeReports();
    receiver.disconnectSender("gateway");
    takeEvent(events, EventKind.DISCONNECTED);
  }
}
