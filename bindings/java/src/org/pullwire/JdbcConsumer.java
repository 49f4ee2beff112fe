package org.pullwire;

import java.time.Duration;
import java.util.Objects;
import java.util.function.BiConsumer;
import javax.sql.DataSource;

/**
 * A receiver that applies each message to a PostgreSQL database exactly once. The receipts of a
 * batch commit in the same transaction as the application's statements.
 */
public final class JdbcConsumer extends ReceivingEndpoint {
  private final long pointer;

  private JdbcConsumer(Builder builder, long pointer, long context, CallbackThread callbacks) {
    super("consumer", builder, Native.getConsumerReceiver(pointer), context, callbacks);
    this.pointer = pointer;
  }

  /** Returns a builder, which needs an address. The consumer keeps connections of the source. */
  public static Builder builder(
      Credentials credentials, DataSource dataSource, BatchApplier applier) {
    return new Builder(credentials, dataSource, applier);
  }

  @Override
  void drain(long timeoutNanoseconds) {
    events.markClosing();
    handle.run(receiver -> Native.closeConsumer(pointer, timeoutNanoseconds));
  }

  @Override
  void destroy() {
    callbacks.stop();
    handle.retire();
    Native.freeConsumer(pointer);
  }

  /** The options of a consumer. */
  public static final class Builder extends ReceivingEndpointBuilder<Builder> {
    private final DataSource dataSource;
    private final BatchApplier applier;
    private final Options consumerOptions = new Options();
    private final Options driverOptions = new Options();
    private BiConsumer<Message, PullwireException> failureHandler = (message, error) -> {};

    private Builder(Credentials credentials, DataSource dataSource, BatchApplier applier) {
      super(credentials);
      this.dataSource = Objects.requireNonNull(dataSource, "dataSource");
      this.applier = Objects.requireNonNull(applier, "applier");
    }

    /**
     * Adds statements that run at every start, in one transaction. They must be repeatable, such as
     * CREATE TABLE IF NOT EXISTS.
     */
    public Builder schema(String... statements) {
      consumerOptions.appendAll("schema", statements);
      return this;
    }

    /** The threads that apply batches, from 1 to 64. The default is 2. */
    public Builder workerCount(int count) {
      consumerOptions.put("worker_count", count);
      return this;
    }

    /** A batch is what has arrived during the previous commit, up to this or 512 messages. */
    public Builder maxBatchSize(int messageCount) {
      consumerOptions.put("max_batch_size", messageCount);
      return this;
    }

    /** Limits each statement, and interrupts a longer {@code apply}. The default is 10 seconds. */
    public Builder statementTimeout(Duration timeout) {
      driverOptions.put("statement_timeout", Deadline.toNanoseconds(timeout));
      return this;
    }

    /** How long a takeover waits for a stalled transaction. The default is 200 ms. */
    public Builder takeoverTimeout(Duration timeout) {
      driverOptions.put("takeover_timeout", Deadline.toNanoseconds(timeout));
      return this;
    }

    /** Sets a handler that a worker calls each time that a message has failed alone. */
    public Builder onFailure(BiConsumer<Message, PullwireException> handler) {
      failureHandler = Objects.requireNonNull(handler, "handler");
      return this;
    }

    /** Connects, creates the tables of the receipts and of the schema, and starts to listen. */
    public JdbcConsumer open() {
      JdbcDriver driver = new JdbcDriver(dataSource);
      ConsumerUpcalls upcalls = new ConsumerUpcalls(authorizer, driver, applier, failureHandler);
      try {
        JdbcConsumer consumer = openEndpoint(upcalls, context -> new JdbcConsumer(this,
            Native.openConsumer(options.encode(), consumerOptions.encode(), driverOptions.encode(),
                driver, context, authorizer != null),
            context, upcalls.callbacks));
        upcalls.events.complete(consumer.events);
        return consumer;
      } finally {
        upcalls.events.cancel(false);
      }
    }

    @Override
    Builder self() {
      return this;
    }
  }
}
