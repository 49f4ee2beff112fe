package org.pullwire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.pullwire.JdbcConsumerTest.insertRows;
import static org.pullwire.JdbcConsumerTest.readLedger;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.postgresql.ds.PGSimpleDataSource;

/** The consumer behind PgBouncer in transaction mode. */
class JdbcTransactionPoolerTest extends EndpointCase {
  /** More than the consumer uses at once. */
  private static final int POOLER_SESSION_COUNT = 8;

  private final PGSimpleDataSource pooler = new PGSimpleDataSource();

  /** Opens {@code count} sessions of the pooler, and returns how many of them are read-only. */
  private int countReadOnlySessions(int count) throws SQLException {
    if (count == 0) {
      return 0;
    }
    try (var connection = pooler.getConnection()) {
      connection.setAutoCommit(false);
      ResultSet row = connection.createStatement().executeQuery("SHOW transaction_read_only");
      assertTrue(row.next());
      int readOnlyCount = (row.getBoolean(1) ? 1 : 0) + countReadOnlySessions(count - 1);
      connection.rollback();
      return readOnlyCount;
    }
  }

  @Test
  void applyCannotEndItsTransaction() throws Exception {
    List<BatchApplier> endings = new ArrayList<>();
    for (String text : List.of("COMMIT", "end", "ROLLBACK", "ABORT", "COMMIT AND CHAIN",
        "COMMIT; BEGIN", "SELECT ';'; ROLLBACK; INSERT INTO ledger (tag) VALUES (0)")) {
      endings.add((connection, batch) -> connection.createStatement().execute(text));
    }
    endings.add((connection, batch) -> connection.prepareStatement("ROLLBACK").execute());
    endings.add((connection, batch) -> connection.prepareCall("ROLLBACK").execute());
    endings.add((connection, batch) -> {
      Statement statement = connection.createStatement();
      statement.addBatch("ROLLBACK");
      statement.executeBatch();
    });
    endings.add((connection, batch) -> connection.unwrap(java.sql.Connection.class).rollback());
    endings.add((connection, batch) -> connection.getMetaData().getConnection().rollback());
    AtomicInteger callCount = new AtomicInteger();
    AtomicInteger readOnlyCount = new AtomicInteger();
    pooler.setUrl(System.getProperty("test.pooler") + "&prepareThreshold=0");
    countReadOnlySessions(POOLER_SESSION_COUNT);
    closeLater(JdbcConsumer.builder(loadCredentials("agg1"), pooler, (connection, batch) -> {
      insertRows(connection, batch);
      // The first call for the tag n uses the ending n - 1.
      int index = (int) batch.get(0).tag() - 1;
      if (batch.get(0).deliveryCount() > 1) {
        return;
      }
      callCount.incrementAndGet();
      runIgnoringFailure(() -> endings.get(index).apply(connection, batch));
      readOnlyCount.addAndGet(countReadOnlySessions(POOLER_SESSION_COUNT));
      runIgnoringFailure(() -> {
        insertRows(connection, batch);
        connection.createStatement().execute("COMMIT");
      });
    }).schema("DROP TABLE IF EXISTS ledger", JdbcConsumerTest.SCHEMA).listen(PRIVATE_ADDRESS)
        .open());
    Connection connection = connect(openSender());
    for (int tag = 1; tag <= endings.size(); tag++) {
      connection.deliver(PAYLOAD, SendOptions.ofTag(tag)).get();
    }
    assertEquals(LongStream.rangeClosed(1, endings.size()).boxed().toList(), readLedger());
    assertEquals(List.of(endings.size(), 0), List.of(callCount.get(), readOnlyCount.get()));
  }

  @Test
  void driversOwnConnectionCannotWriteAfterItsRollback() throws Exception {
    pooler.setUrl(System.getProperty("test.pooler") + "&prepareThreshold=0");
    closeLater(JdbcConsumer.builder(loadCredentials("agg1"), pooler, (connection, batch) -> {
      var inner = connection.unwrap(org.postgresql.jdbc.PgConnection.class);
      if (batch.get(0).deliveryCount() == 1) {
        inner.createStatement().execute("ROLLBACK; INSERT INTO ledger (tag) VALUES (0)");
      }
      insertRows(connection, batch);
    }).schema("DROP TABLE IF EXISTS ledger", JdbcConsumerTest.SCHEMA).listen(PRIVATE_ADDRESS)
        .open());
    connect(openSender()).deliver(PAYLOAD, SendOptions.ofTag(1)).get();
    assertEquals(List.of(1L), readLedger());
  }

  private static void runIgnoringFailure(Executable action) {
    try {
      action.execute();
    } catch (Throwable failure) {
      assertTrue(failure instanceof SQLException || failure instanceof IllegalStateException);
    }
  }
}
