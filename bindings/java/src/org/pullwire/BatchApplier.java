package org.pullwire;

/** The application's part of a {@link JdbcConsumer}. */
@FunctionalInterface
public interface BatchApplier {
  /**
   * Applies the messages, in order, in the open transaction of {@code connection}. It is called
   * from several threads, and again after a rollback, so it must have no other effect. After an
   * exception, the batch is split until the failing message is alone.
   */
  void apply(java.sql.Connection connection, MessageBatch batch) throws Exception;
}
