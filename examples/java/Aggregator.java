import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.postgresql.ds.PGSimpleDataSource;
import org.pullwire.*;

/** Stores each message in PostgreSQL exactly once. Arguments: CREDENTIALS ADDRESS JDBC_URL */
public class Aggregator {
  public static void main(String[] arguments) throws InterruptedException {
    PGSimpleDataSource database = new PGSimpleDataSource();
    database.setUrl(arguments[2]);
    Credentials credentials = Credentials.loadDirectory(Path.of(arguments[0]));
    JdbcConsumer consumer = JdbcConsumer.builder(credentials, database, Aggregator::insertRows)
        .listen(arguments[1])
        .schema("CREATE TABLE IF NOT EXISTS ledger"
            + " (position BIGSERIAL, sender TEXT, tag BIGINT, payload BYTEA)")
        .open();
    Runtime.getRuntime().addShutdownHook(new Thread(consumer::close));
    consumer.awaitClose();
  }

  /**
   * The consumer commits these rows together with the receipts of the messages. A line that a
   * gateway submits again, as after a lost outbox, gets a second row; see docs/ledger.md.
   */
  private static void insertRows(Connection connection, MessageBatch batch) throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO ledger (sender, tag, payload) VALUES (?, ?, ?)")) {
      for (Message message : batch) {
        insert.setString(1, message.senderName());
        insert.setLong(2, message.tag());
        insert.setBytes(3, message.payload());
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }
}
