package org.pullwire;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.postgresql.ds.PGSimpleDataSource;

/** Retention, promotions and losses. */
class JdbcReplayTest extends EndpointCase {
  private final PGSimpleDataSource dataSource = new PGSimpleDataSource();
  private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
  private JdbcConsumer consumer;

  private void openConsumer(long rejectedTag) {
    consumer = closeLater(JdbcConsumer.builder(loadCredentials("agg1"), dataSource,
        (connection, batch) -> {
          JdbcConsumerTest.insertRows(connection, batch);
          batch.stream().filter(message -> message.tag() == rejectedTag)
              .forEach(message -> batch.reject(message, 7, "no funds"));
        })
        .schema("CREATE TABLE IF NOT EXISTS ledger (position BIGSERIAL, tag BIGINT, payload BYTEA)")
        .listen(PRIVATE_ADDRESS).open());
  }

  private void executeStatement(String text) throws SQLException {
    try (var connection = dataSource.getConnection()) {
      connection.createStatement().execute(text);
    }
  }

  /** Returns the database to its state after the first message. */
  private void restoreBackup() throws SQLException {
    consumer.close(TIMEOUT);
    executeStatement("""
        DELETE FROM ledger WHERE tag > 1; DELETE FROM pullwire_keys; DELETE FROM pullwire_rows;
        INSERT INTO pullwire_keys SELECT unnest(keys) FROM backup;
        INSERT INTO pullwire_rows SELECT entry.* FROM backup, unnest(entries) AS entry""");
  }

  @Test
  void aPromotionReplaysOrDiscardsRetainedMessages() throws Exception {
    dataSource.setUrl(JdbcConsumerTest.URL);
    openConsumer(0);
    Duration retention = Duration.ofHours(1);
    Sender sender =
        closeLater(buildDurableSender().outboxRetention(retention).onEvent(events::add).open());
    Connection connection = connect(sender);
    List<MessageId> ids = new ArrayList<>();
    for (int tag = 1; tag <= 4; tag++) {
      ids.add(connection.send(PAYLOAD, SendOptions.ofTag(tag)));
      sender.flush(TIMEOUT);
      executeStatement("""
          CREATE TABLE IF NOT EXISTS backup AS SELECT ARRAY(TABLE pullwire_keys) AS keys,
          ARRAY(SELECT entry FROM pullwire_rows AS entry) AS entries""");
    }
    restoreBackup();

    Fleet.promoteStore(dataSource, PromotionMode.REPLAY);
    openConsumer(3);
    ChangedOutcome change = takeEvent(events, EventKind.OUTCOME_CHANGED).changedOutcomes().get(0);
    assertEquals(List.of(ids.get(2), 3L, Outcome.DELIVERED, Outcome.REJECTED, 7, "no funds"),
        List.of(change.id(), change.tag(), change.previousOutcome(), change.outcome(),
            change.rejectionCode(), change.rejectionReason()));
    try (Fleet fleet = Fleet.open(dataSource)) {
      waitUntil(() -> fleet.listGateways().stream().anyMatch(GatewayStatus::isReplayComplete));
      assertEquals(List.of(1L, 2L, 4L), JdbcConsumerTest.readLedger());
      assertEquals(retention, fleet.listGateways().get(0).replayWindow());
      ConnectionStatistics statistics = sender.getStatistics().connections().get(0);
      assertEquals(4, statistics.retainedMessages());
      assertEquals(fleet.readGeneration(), statistics.storeGeneration());
      restoreBackup();

      Fleet.promoteStore(dataSource, PromotionMode.DISCARD);
      openConsumer(0);
      waitUntil(() -> !fleet.listLosses().isEmpty());
      LostMessages loss = fleet.listLosses().get(0);
      assertEquals(
          List.of("gateway", ids.get(1).sequence(), OptionalLong.of(1), OptionalLong.of(4)),
          List.of(loss.senderName(), loss.range().begin(), loss.previousTag(), loss.maxTag()));
      fleet.acknowledgeLosses(fleet.listLosses());
      assertEquals(List.of(), fleet.listLosses());
    }
    assertEquals(List.of(1L), JdbcConsumerTest.readLedger());
    assertEquals(4, completions.size());
  }

  @Test
  void aNegativeRetentionOrOneInMemoryIsRefused() {
    assertFails(ErrorCode.INVALID_ARGUMENT,
        buildDurableSender().outboxRetention(Duration.ofSeconds(-1))::open);
    assertFails(ErrorCode.INVALID_ARGUMENT,
        buildSender().outboxInMemory().outboxRetention(Duration.ofSeconds(1))::open);
  }
}
