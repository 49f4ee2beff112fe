package org.pullwire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import javax.sql.DataSource;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/** The consumer on pgjdbc alone. A subclass repeats the tests behind a pool. */
class JdbcConsumerTest extends EndpointCase {
  static final String URL = System.getProperty("test.database");
  static final String SCHEMA = "CREATE TABLE IF NOT EXISTS ledger"
      + " (position BIGSERIAL, tag BIGINT CHECK (tag <> 13), payload BYTEA)";

  DataSource dataSource;
  private final Map<Long, PullwireException> failures = new ConcurrentHashMap<>();

  DataSource openDataSource() {
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl(URL);
    return source;
  }

  @BeforeEach
  void resetDatabase() throws SQLException {
    try (var connection = DriverManager.getConnection(URL);
        Statement statement = connection.createStatement()) {
      statement.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
    }
    dataSource = openDataSource();
  }

  static List<Long> queryNumbers(String text) throws SQLException {
    List<Long> numbers = new ArrayList<>();
    try (var connection = DriverManager.getConnection(URL);
        ResultSet rows = connection.createStatement().executeQuery(text)) {
      while (rows.next()) {
        numbers.add(rows.getLong(1));
      }
    }
    return numbers;
  }

  static List<Long> readLedger() throws SQLException {
    return queryNumbers("SELECT tag FROM ledger ORDER BY position");
  }

  static void insertRows(java.sql.Connection connection, List<Message> batch) throws SQLException {
    try (var insert = connection.prepareStatement("INSERT INTO ledger VALUES (DEFAULT, ?, ?)")) {
      for (Message message : batch) {
        insert.setLong(1, message.tag());
        insert.setBytes(2, message.payload());
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }

  JdbcConsumer.Builder buildConsumer(BatchApplier applier) {
    return JdbcConsumer.builder(loadCredentials("agg1"), dataSource, applier).schema(SCHEMA)
        .listen(PRIVATE_ADDRESS).onFailure((message, error) -> failures.put(message.tag(), error));
  }

  /** Sends the tags from 1 to {@code count}, and returns their outcomes. */
  Map<Long, Completion> deliverTags(int count) throws InterruptedException {
    Sender sender = openSender();
    Connection connection = connect(sender);
    for (int tag = 1; tag <= count; tag++) {
      connection.send(PAYLOAD, SendOptions.ofTag(tag));
    }
    sender.flush(TIMEOUT);
    return completions.stream().collect(Collectors.toMap(Completion::tag, Function.identity()));
  }

  private static void executeScript(String script) {
    try (var connection = DriverManager.getConnection(URL)) {
      connection.createStatement().execute(script);
    } catch (SQLException error) {
      throw new IllegalStateException(error);
    }
  }

  @Test
  void migratedColumnGetsExactValues() throws Exception {
    closeLater(buildConsumer((connection, batch) -> {
      // pgjdbc keeps a statement prepared from its fifth execution on.
      for (int index = 0; index < 6; index++) {
        try (var insert = connection.prepareStatement("INSERT INTO entries VALUES (?)")) {
          insert.setObject(1, "123456789", java.sql.Types.OTHER);
          insert.executeUpdate();
        }
      }
    }).schema("CREATE TABLE entries (amount REAL)").open());
    Connection connection = connect(openSender());
    connection.deliver(PAYLOAD, SendOptions.ofTag(1)).get();
    executeScript("TRUNCATE entries; ALTER TABLE entries ALTER amount TYPE NUMERIC");
    connection.deliver(PAYLOAD, SendOptions.ofTag(2)).get();
    assertEquals(List.of(123456789L), queryNumbers("SELECT DISTINCT amount FROM entries"));
  }

  @Test
  void rejectStandsUnlessTheDatabaseIsAtFault() throws Exception {
    closeLater(buildConsumer((connection, batch) -> {
      try {
        connection.createStatement()
            .execute("INSERT INTO entries VALUES (" + batch.get(0).tag() + ")");
      } catch (SQLException error) {
        batch.reject(batch.get(0), 1, "the insert has failed");
      }
    }).maxBatchSize(1).onFailure((message, error) -> executeScript(
        "CREATE TABLE IF NOT EXISTS entries (tag BIGINT CHECK (tag <> 2))")).open());
    Map<Long, Completion> outcomes = deliverTags(2);
    assertEquals(List.of(Outcome.DELIVERED, Outcome.REJECTED),
        List.of(outcomes.get(1L).outcome(), outcomes.get(2L).outcome()));
  }

  @Test
  void anErrorOfAFetchDecidesARejection() throws Exception {
    executeScript("CREATE SEQUENCE numbers MAXVALUE 10; SELECT setval('numbers', 9)");
    closeLater(buildConsumer((connection, batch) -> {
      Savepoint savepoint = connection.setSavepoint();
      Statement statement = connection.createStatement();
      statement.setFetchSize(1);
      // The second row fails for the tag 2, and for the tag 1 until the sequence is restarted.
      ResultSet rows = statement.executeQuery("SELECT nextval('numbers') / (4 - n * "
          + batch.get(0).tag() + ") FROM generate_series(1, 2) AS n");
      try {
        assertTrue(rows.next() && rows.next());
        assertSame(statement, rows.getStatement());
      } catch (SQLException error) {
        connection.rollback(savepoint);
        batch.reject(batch.get(0), 1, "the query has failed");
      }
    }).maxBatchSize(1).onFailure((message, error) -> executeScript("SELECT setval('numbers', 1)"))
        .open());
    Map<Long, Completion> outcomes = deliverTags(2);
    assertEquals(List.of(Outcome.DELIVERED, Outcome.REJECTED),
        List.of(outcomes.get(1L).outcome(), outcomes.get(2L).outcome()));
  }

  @Test
  void failingMessagesAreIsolated() throws Exception {
    BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    closeLater(buildConsumer((connection, batch) -> {
      insertRows(connection, batch);
      for (Message message : batch) {
        switch ((int) message.tag()) {
          case 2 -> batch.reject(message, 7, "no funds");
          case 4 -> throw new IOException("injected");
          case 6 -> throw new StackOverflowError();
          case 8 -> connection.commit();
          case 10 -> connection.close();
          default -> batch.setReply(message, new byte[] {(byte) message.tag()});
        }
      }
    }).maxDeliveryCount(1).workerCount(1).maxBatchSize(8).takeoverTimeout(Duration.ofSeconds(1))
        .onEvent(events::add).open());
    Map<Long, Completion> outcomes = deliverTags(14);

    assertEquals(List.of(1L, 3L, 5L, 7L, 9L, 10L, 11L, 12L, 14L), readLedger());
    assertEquals("no funds", outcomes.get(2L).rejectionReason());
    assertArrayEquals(new byte[] {5}, outcomes.get(5L).reply());
    Map.of(4L, "injected", 6L, "StackOverflowError", 8L, "commit", 13L, "ledger_tag_check")
        .forEach((tag, text) -> {
          assertEquals(Completion.REJECTED_TOO_MANY_DELIVERIES, outcomes.get(tag).rejectionCode());
          assertTrue(failures.get(tag).getMessage().contains(text), failures.get(tag).getMessage());
        });
    assertEquals("gateway", takeEvent(events, EventKind.CONNECTED).peerName());
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT 1 / 0", "ROLLBACK", "COMMIT"})
  void aTransactionThatHasEndedDeliversNothing(String text) throws Exception {
    AtomicBoolean isFirstCall = new AtomicBoolean(true);
    closeLater(buildConsumer((connection, batch) -> {
      insertRows(connection, batch);
      if (isFirstCall.getAndSet(false)) {
        try (Statement statement = connection.createStatement()) {
          statement.execute(text);
        } catch (SQLException swallowed) {
          assertNotNull(swallowed.getSQLState());
        }
      }
    }).open());
    assertEquals(Outcome.DELIVERED, deliverTags(1).get(1L).outcome());
    assertEquals(List.of(1L), readLedger());
  }

  @Test
  void aFaultOfTheDatabaseCountsAgainstNoMessage() throws Exception {
    AtomicInteger callCount = new AtomicInteger();
    closeLater(buildConsumer((connection, batch) -> {
      insertRows(connection, batch);
      if (callCount.incrementAndGet() % 2 == 1 && callCount.get() < 8) {
        queryNumbers("SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity"
            + " WHERE pid <> pg_backend_pid() AND backend_type = 'client backend'");
        try {
          insertRows(connection, batch);
          connection.createStatement().execute("SELECT pg_sleep(60)");
        } catch (SQLException error) {
          throw new IllegalStateException("as a framework wraps it", error);
        }
      }
    }).maxDeliveryCount(1).maxBatchSize(10).open());
    deliverTags(12);
    assertEquals(LongStream.rangeClosed(1, 12).boxed().toList(), readLedger());
  }

  /** Only the server's table and constraint fields tell this error from a violated CHECK. */
  @Test
  void aMissingPartitionCountsAgainstNoMessage() throws Exception {
    AtomicInteger callCount = new AtomicInteger();
    closeLater(buildConsumer((connection, batch) -> {
      try (Statement statement = connection.createStatement()) {
        if (callCount.incrementAndGet() > 3) {
          statement.execute("CREATE TABLE part PARTITION OF parts DEFAULT");
        }
        statement.execute("INSERT INTO parts VALUES (1)");
      }
    }).schema("CREATE TABLE parts (day INT) PARTITION BY RANGE (day)").maxDeliveryCount(1).open());
    assertEquals(Outcome.DELIVERED, deliverTags(1).get(1L).outcome());
    assertEquals(ErrorCode.STORAGE, failures.get(1L).code());
  }

  @Test
  void aBatchAndItsConnectionEndWithApply() throws Exception {
    BlockingQueue<Executable> lateCalls = new LinkedBlockingQueue<>();
    ClassLoader loader = Thread.currentThread().getContextClassLoader();
    closeLater(buildConsumer((connection, batch) -> {
      assertSame(loader, Thread.currentThread().getContextClassLoader());
      System.gc();
      lateCalls.add(connection::createStatement);
      lateCalls.add(() -> batch.reject(batch.get(0), 1, ""));
    }).open());
    deliverTags(1);
    assertThrows(IllegalStateException.class, take(lateCalls));
    assertThrows(IllegalStateException.class, take(lateCalls));
  }

  @Test
  void aStatementEndsWithApply() throws Exception {
    BlockingQueue<Statement> statements = new LinkedBlockingQueue<>();
    closeLater(buildConsumer((connection, batch) -> {
      Statement statement = connection.prepareStatement("INSERT INTO ledger (tag) VALUES (7)");
      assertSame(connection, statement.getConnection());
      statements.add(statement);
      statements.add(statement.unwrap(PreparedStatement.class));
    }).open());
    assertEquals(Outcome.DELIVERED, deliverTags(1).get(1L).outcome());
    assertThrows(IllegalStateException.class, ((PreparedStatement) take(statements))::execute);
    assertTrue(take(statements).isClosed());
    assertEquals(List.of(), readLedger());
  }

  @Test
  void theStatementTimeoutInterruptsApply() throws Exception {
    AtomicBoolean isFirstCall = new AtomicBoolean(true);
    closeLater(buildConsumer((connection, batch) -> {
      insertRows(connection, batch);
      if (isFirstCall.getAndSet(false)) {
        new CountDownLatch(1).await();
      }
    }).statementTimeout(Duration.ofSeconds(4)).maxDeliveryCount(1).open());
    assertEquals(Outcome.DELIVERED, deliverTags(1).get(1L).outcome());
    assertEquals(List.of(1L), readLedger());
  }

  @Test
  void applyCanCloseTheConsumer() throws Exception {
    CompletableFuture<JdbcConsumer> first = new CompletableFuture<>();
    first.complete(closeLater(buildConsumer((connection, batch) -> {
      insertRows(connection, batch);
      first.join().close();
    }).maxBatchSize(2).open()));
    Task<?> sending = startTask(() -> deliverTags(12));
    first.get().awaitClose();
    closeLater(buildConsumer(JdbcConsumerTest::insertRows).open());
    sending.future().get();
    assertEquals(LongStream.rangeClosed(1, 12).boxed().toList(), readLedger());
  }

  @Test
  void theSourceGetsNoSessionOfTheConsumerBack() throws Exception {
    try (JdbcConsumer consumer =
        buildConsumer(JdbcConsumerTest::insertRows).maxDeliveryCount(1).open()) {
      deliverTags(13);
      assertTrue(consumer.formatMetrics().contains("pullwire_receiver_handshakes_total"));
    }
    List<java.sql.Connection> connections = new ArrayList<>();
    while (connections.size() < 10) {
      java.sql.Connection connection = dataSource.getConnection();
      connections.add(connection);
      ResultSet row = connection.createStatement().executeQuery("SHOW statement_timeout");
      assertTrue(row.next());
      assertEquals("0", row.getString(1));
    }
    for (java.sql.Connection connection : connections) {
      connection.close();
    }
  }

  @Test
  void membersJoinAndTheFleetEditsTheirList() throws Exception {
    closeLater(buildConsumer(JdbcConsumerTest::insertRows).joinGroup("ledger").memberWeight(3)
        .open());
    Group group = closeLater(buildDurableSender().outboxName("main").open())
        .connectGroup(new GroupOptions("ledger").member("agg1", PRIVATE_ADDRESS).laneCount(2));
    group.deliver(PAYLOAD, SendOptions.ofTag(1).withKey(1)).get();
    Fleet fleet = Fleet.open(dataSource);
    try (fleet) {
      waitUntil(() -> fleet.listMembers().get(0).reportTime().isPresent());
      MemberStatus member = fleet.listMembers().get(0);
      assertEquals(List.of("ledger", "agg1", List.of(PRIVATE_ADDRESS), 3),
          List.of(member.groupName(), member.name(), member.addresses(), member.weight()));
      assertEquals(0, Duration.between(member.reportTime().get(), Instant.now()).toHours());
      fleet.addMember("ledger", "agg2", 2, "127.0.0.1:1");
      fleet.drainMember("ledger", "agg2");
      assertEquals(0, fleet.listMembers().get(1).weight());
      assertFalse(fleet.listMembers().get(1).isDrained());
      fleet.removeMember("ledger", "agg2");
      assertEquals(1, fleet.listMembers().size());
      waitUntil(() -> !fleet.listGateways().isEmpty());
      GatewayStatus gateway = fleet.listGateways().get(0);
      assertEquals(List.of("gateway", "main", "agg1", true), List.of(
          gateway.senderName(), gateway.outboxName(), gateway.receiverName(), gateway.online()));
      assertTrue(gateway.certificateExpiryTime().orElseThrow().isAfter(gateway.lastContactTime()));
      assertEquals(0, fleet.forgetGateway("unknown"));
      assertEquals(1, fleet.forgetGateway("gateway", "main"));
    }
    assertFails(ErrorCode.CLOSED, fleet::listMembers);
    fleet.close();
  }

  @Test
  void aReceiverKeepsItsReceiptsInTheDatabase() throws Exception {
    Sender sender = openSender();
    Connection connection = connect(sender);
    for (long epoch = 1; epoch <= 2; epoch++) {
      try (Receiver receiver = buildReceiver().receiptDatabase(dataSource).open()) {
        connection.send(PAYLOAD, SendOptions.ofTag(epoch));
        Delivery delivery = receive(receiver);
        assertEquals(epoch, delivery.message().tag());
        assertTrue(delivery.message().epoch() >= epoch);
        delivery.consume();
        sender.flush();
      }
    }
  }

  @Test
  void aFailedOpenThrows() {
    assertTrue(assertThrows(PullwireException.class,
        buildConsumer(JdbcConsumerTest::insertRows).schema("CREATE TABEL")::open)
        .getMessage().contains("TABEL"));
    assertFails(ErrorCode.INVALID_ARGUMENT,
        buildConsumer(JdbcConsumerTest::insertRows).workerCount(65)::open);
  }
}
