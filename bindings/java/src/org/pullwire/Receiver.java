package org.pullwire;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongSupplier;
import javax.sql.DataSource;

/** The receiving end, for an application that settles each message itself. */
public final class Receiver extends ReceivingEndpoint {
  private static final int DEFAULT_BATCH_SIZE = 256;
  private static final int MAX_BATCH_SIZE = 65536;
  /** The longest delay of an interrupt, and of an event. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private Receiver(Builder builder, long pointer, long context, CallbackThread callbacks) {
    super("receiver", builder, pointer, context, callbacks);
  }

  /** Returns a builder, which needs an address and a receipt store. */
  public static Builder builder(Credentials credentials) {
    return new Builder(credentials);
  }

  /** Returns the next message, or nothing after the timeout. */
  public Optional<Delivery> receive(Duration timeout) throws InterruptedException {
    return receiveBatch(timeout, 1).stream().findAny();
  }

  /** Waits for a message, and returns up to 256. */
  public DeliveryBatch receiveBatch() throws InterruptedException {
    return receiveBatch(Deadline.NO_TIMEOUT);
  }

  public DeliveryBatch receiveBatch(Duration timeout) throws InterruptedException {
    return receiveBatch(timeout, DEFAULT_BATCH_SIZE);
  }

  /**
   * Returns up to {@code maxCount} messages, or none after the timeout.
   *
   * @throws PullwireException with CLOSED once the close has begun
   */
  public DeliveryBatch receiveBatch(Duration timeout, int maxCount) throws InterruptedException {
    if (maxCount < 1) {
      throw new PullwireException(
          ErrorCode.INVALID_ARGUMENT, "maxCount is " + maxCount + "; expected at least 1");
    }
    Deadline deadline = new Deadline(timeout);
    while (!isClosing()) {
      Threads.checkInterrupt();
      long interval = Math.min(deadline.getRemainingNanoseconds(), POLL_INTERVAL.toNanos());
      long[] messages = (long[]) handle.call(
          receiver -> Native.receiveBatch(receiver, interval, Math.min(maxCount, MAX_BATCH_SIZE)));
      if (messages.length > 0 || deadline.hasPassed()) {
        return DeliveryBatch.wrapMessages(messages);
      }
    }
    throw handle.createClosedError();
  }

  @Override
  void drain(long timeoutNanoseconds) {
    handle.run(receiver -> Native.closeReceiver(receiver, timeoutNanoseconds));
  }

  @Override
  void destroy() {
    pollEvents();
    callbacks.stop();
    Native.freeReceiver(handle.retire());
  }

  private void pollEvents() {
    events.pollEvents(context,
        () -> handle.call(receiver -> Native.pollReceiverEvents(receiver, context)), polled -> {});
  }

  /** The options of a receiver. */
  public static final class Builder extends ReceivingEndpointBuilder<Builder> {
    private LongSupplier openStore;

    private Builder(Credentials credentials) {
      super(credentials);
    }

    /** Keeps the receipts in {@code directory}, through kills and power loss. */
    public Builder receiptDirectory(Path directory) {
      byte[] path = Utf8.encode(directory.toString(), "directory");
      openStore = () -> Native.openReceiptStore(path);
      return this;
    }

    /** Keeps the receipts in memory, so unconfirmed messages come again after a restart. */
    public Builder receiptsInMemory() {
      openStore = () -> Native.openReceiptStore(null);
      return this;
    }

    /**
     * Keeps the receipts in a PostgreSQL database, which a group can share. They commit after the
     * application's own effects; {@link JdbcConsumer} commits both together.
     */
    public Builder receiptDatabase(DataSource dataSource) {
      Objects.requireNonNull(dataSource, "dataSource");
      openStore = () -> JdbcDriver.openReceiptStore(dataSource);
      return this;
    }

    public Receiver open() {
      if (openStore == null) {
        throw new PullwireException(ErrorCode.INVALID_ARGUMENT,
            "a receiver needs receiptDirectory, receiptDatabase or receiptsInMemory");
      }
      Upcalls upcalls = new Upcalls(authorizer);
      long store = openStore.getAsLong();
      try {
        options.put("receipts", store);
        Receiver receiver = openEndpoint(upcalls, context -> new Receiver(this,
            Native.openReceiver(options.encode(), context, authorizer != null), context,
            upcalls.callbacks));
        if (eventHandler != null) {
          upcalls.callbacks.postRepeatedly(receiver::pollEvents, POLL_INTERVAL);
        }
        return receiver;
      } finally {
        Native.freeReceiptStore(store);
      }
    }

    @Override
    Builder self() {
      return this;
    }
  }
}
