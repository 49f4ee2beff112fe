import java.nio.file.Path;
import java.sql.PreparedStatement;
import org.postgresql.ds.PGSimpleDataSource;
import org.pullwire.*;

/** The Java consumer of compare_consumers.py, which describes the arguments. */
public class JavaConsumer {
  public static void main(String[] arguments) throws InterruptedException {
    Credentials credentials =
        Credentials.loadFiles(Path.of(arguments[0]), Path.of(arguments[1]), Path.of(arguments[2]));
    PGSimpleDataSource database = new PGSimpleDataSource();
    database.setUrl(arguments[3]);
    database.setReWriteBatchedInserts(arguments[5].equals("insert_row"));
    String text = arguments[7].replaceAll("\\$\\d", "?");
    BatchApplier applier = (connection, batch) -> {
      try (PreparedStatement insert = connection.prepareStatement(text)) {
        for (Message message : batch) {
          insert.setString(1, message.senderName());
          insert.setLong(2, message.id().sequence());
          insert.setBytes(3, message.payload());
          insert.addBatch();
        }
        insert.executeBatch();
      }
    };
    JdbcConsumer consumer = JdbcConsumer.builder(credentials, database, applier)
        .listen("127.0.0.1:0").ioThreads(1).schema(arguments[6])
        .maxBatchSize(Integer.parseInt(arguments[4])).open();
    System.out.println(consumer.getAddresses().get(0));
    consumer.awaitClose();
  }
}
