package org.pullwire;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.LongUnaryOperator;

/** The sending end. It owns the uplinks, the outbox and its connections. */
public final class Sender extends Endpoint {
  /** Bounds the time for which the polling thread outlives the sender. */
  private static final int POLL_TIMEOUT_MILLISECONDS = 1000;
  /** A pending flush must be polled this often to drain a backlog from the disk. */
  private static final Duration FLUSH_POLL_INTERVAL = Duration.ofMillis(20);

  final SendProgress progress = new SendProgress();
  final CompletionDispatcher completions;
  private final EventDispatcher events;
  final boolean isDurable;
  /** Held from a poll until its results are queued for the callback thread. */
  private final Object pollLock = new Object();

  private Sender(Builder builder, long pointer, long context) {
    super(new Handle("sender", pointer), context, new CallbackThread());
    isDurable = builder.isDurable;
    completions =
        new CompletionDispatcher(callbacks, builder.completionHandler, builder.maxBatchSize);
    events = new EventDispatcher(callbacks, builder.eventHandler,
        builder.hasExplicitAcknowledgement ? report -> {} : report -> acknowledgeReports());
  }

  /** Returns a builder, which needs an outbox and a completion handler. */
  public static Builder builder(Credentials credentials) {
    return new Builder(credentials);
  }

  /** Returns at once. The handshake runs in the background, and is retried until the close. */
  public Connection connect(String name, String... addresses) {
    return connect(new ConnectOptions(name, addresses));
  }

  public Connection connect(ConnectOptions target) {
    return handle.call(
        sender -> new Connection(this, Native.connectReceiver(sender, target.options.encode())));
  }

  /** Connects to receivers that share a receipt store. It needs a directory or named outbox. */
  public Group connectGroup(GroupOptions target) {
    return handle.call(
        sender -> new Group(this, Native.connectGroup(sender, target.options.encode())));
  }

  /**
   * Waits until the outbox has synced a message that {@code trySend} has accepted, and all earlier
   * ones of its connection. Returns false after the timeout or the close.
   */
  public boolean awaitStored(MessageId id, Duration timeout) throws InterruptedException {
    return !isDurable || progress.waitUntilStored(id, new Deadline(timeout));
  }

  /**
   * Stops sending a message, and returns once a directory outbox has synced that. Its completion
   * follows when a receiver has answered. After a timeout or an interrupt, the sync continues.
   */
  public void cancel(MessageId id, Duration timeout) throws InterruptedException {
    long[] words = id.toWords();
    long nanoseconds = Deadline.toNanoseconds(timeout);
    Threads.runInterruptibly(
        () -> handle.run(sender -> Native.cancelMessage(sender, words, nanoseconds)));
  }

  /** Calls {@link #flush(Duration)} without a timeout. */
  public void flush() throws InterruptedException {
    flush(Deadline.NO_TIMEOUT);
  }

  /**
   * Waits until each message that was accepted before the call has an outcome, and the completion
   * handler has been called for it.
   */
  public void flush(Duration timeout) throws InterruptedException {
    flushMessages(Native::beginSenderFlush, timeout);
  }

  /** Acknowledges the reports that the event handler has got. */
  public void acknowledgeReports() {
    events.acknowledgeHandledReports(report -> true, () -> handle.run(Native::acknowledgeReports));
  }

  /** Returns the connection names that the outbox had entries for when it was opened. */
  public List<String> getRecoveredNames() {
    return handle.call(sender -> Utf8.decodeAll(index -> Native.getRecoveredName(sender, index)));
  }

  /** Returns the next few MiB of a directory outbox's entries for a connection, oldest first. */
  public List<OutboxEntry> readOutbox(String name, long firstSequence) {
    return RecordDecoder.decodeSequence(OutboxEntry.class,
        handle.call(sender -> Native.readOutbox(sender, Utf8.encode(name, "name"), firstSequence)));
  }

  /**
   * Deletes the entries below {@code endSequence} of a name that is not connected. After a timeout
   * or an interrupt, the deletion continues.
   */
  public void removeFromOutbox(String name, long endSequence, Duration timeout)
      throws InterruptedException {
    byte[] text = Utf8.encode(name, "name");
    long nanoseconds = Deadline.toNanoseconds(timeout);
    Threads.runInterruptibly(() -> handle.run(
        sender -> Native.removeFromOutbox(sender, text, endSequence, nanoseconds)));
  }

  public void addUplink(Uplink uplink) {
    handle.run(sender -> Native.addUplink(sender, uplink.toOptions().encode()));
  }

  public void removeUplink(Uplink uplink) {
    handle.run(sender -> Native.removeUplink(sender, uplink.toOptions().encode()));
  }

  @Override
  public void setCredentials(Credentials credentials) {
    credentials.withPointer(
        pointer -> handle.run(sender -> Native.setSenderCredentials(sender, pointer)));
  }

  public SenderStatistics getStatistics() {
    return RecordDecoder.decodeValue(
        SenderStatistics.class, handle.call(Native::getSenderStatistics));
  }

  @Override
  public String formatMetrics() {
    return Utf8.decode(handle.call(sender -> Native.getSenderMetrics(sender, context)));
  }

  /** Returns once the message is synced, or throws once it is certain that it is not sent. */
  void waitForSync(MessageId id, Deadline deadline) throws InterruptedException {
    try {
      if (isDurable && !waitUntilStored(id, deadline)) {
        abortUnstoredMessage(id);
      }
    } catch (InterruptedException interruption) {
      try {
        abortUnstoredMessage(id);
      } catch (PullwireException error) {
        if (error.code() == ErrorCode.TIMEOUT) {
          throw interruption;
        }
        Thread.currentThread().interrupt();
        throw error;
      }
      Thread.currentThread().interrupt();
    }
  }

  /** A full heap ends the wait like a timeout, so that the native abort decides the result. */
  private boolean waitUntilStored(MessageId id, Deadline deadline) throws InterruptedException {
    try {
      return progress.waitUntilStoredOrPollFails(id, deadline);
    } catch (OutOfMemoryError | BootstrapMethodError | InternalError error) {
      return false;
    }
  }

  /** Returns normally, without an allocation, if the message is synced after all. */
  private void abortUnstoredMessage(MessageId id) {
    long sender = handle.acquire();
    try {
      Native.abortUnstoredMessage(
          sender, id.streamId().highBits(), id.streamId().lowBits(), id.sequence());
    } finally {
      handle.release();
    }
  }

  void flushMessages(LongUnaryOperator beginFlush, Duration timeout) throws InterruptedException {
    Threads.checkInterrupt();
    Deadline deadline = new Deadline(timeout);
    long sender = handle.acquire();
    long flush = 0;
    try {
      flush = beginFlush.applyAsLong(sender);
      while (!Native.pollFlush(flush)) {
        if (deadline.hasPassed()) {
          throw new PullwireException(
              ErrorCode.TIMEOUT, "a message has no outcome after the timeout " + timeout);
        }
        progress.waitForOutput(
            Math.min(deadline.getRemainingNanoseconds(), FLUSH_POLL_INTERVAL.toNanos()));
      }
    } finally {
      Native.freeFlush(flush);
      handle.release();
    }
    if (!callbacks.isCurrent()) {
      pollOutput();
      completions.waitUntilHandled(deadline);
    }
  }

  @Override
  void drain(long timeoutNanoseconds) {
    handle.run(sender -> Native.closeSender(sender, timeoutNanoseconds));
  }

  @Override
  void destroy() {
    synchronized (pollLock) {
      pollOutput();
      progress.markClosed();
    }
    completions.postLastTask();
    callbacks.stop();
    try {
      completions.discardFailedCompletions();
    } finally {
      Native.freeSender(handle.retire());
    }
  }

  /** Returns the number of completions. */
  private int pollOutput() {
    synchronized (pollLock) {
      if (progress.isClosed()) {
        return 0;
      }
      callbacks.replaceEndedThread();
      int completionCount = completions.pollCompletions(handle);
      events.pollEvents(context,
          () -> handle.call(sender -> Native.pollSenderEvents(sender, context)),
          progress::applyEvents);
      return completionCount;
    }
  }

  /** This thread runs no callback, so a handler that blocks does not delay the sends. */
  private void pollUntilClosed(int descriptor) {
    PollPacer pacer = new PollPacer();
    Threads.repeatUntil(progress::isClosed, "cannot poll the sender", () -> {
      // If the close frees the descriptor meanwhile, this wait only ends early or late.
      Native.waitUntilReadable(descriptor, POLL_TIMEOUT_MILLISECONDS);
      int completionCount;
      try {
        completionCount = pollOutput();
      } catch (Throwable failure) {
        progress.countFailedPoll();
        throw failure;
      }
      // The syncs of a directory already batch its completions, and `send` waits for this thread.
      if (!isDurable) {
        pacer.pauseIfBusy(completionCount);
      }
    });
  }

  /** The options of a sender. */
  public static final class Builder extends EndpointBuilder<Builder> {
    private boolean isDurable;
    private Handler<List<Completion>> completionHandler;
    private int maxBatchSize;

    private Builder(Credentials credentials) {
      super(credentials);
    }

    /** Keeps messages and outcomes in {@code directory}, through kills and power loss. */
    public Builder outboxDirectory(Path directory) {
      options.put("outbox_directory", directory.toString());
      isDurable = true;
      return this;
    }

    /** Keeps messages and outcomes in memory, where they end with the process. */
    public Builder outboxInMemory() {
      options.put("outbox_in_memory", true);
      return this;
    }

    /** Tells this outbox from the others of the same sender name. */
    public Builder outboxName(String name) {
      options.put("outbox_name", name);
      return this;
    }

    /** Bounds the messages in a directory outbox. The default is 128 GiB. */
    public Builder outboxMaxSize(long byteCount) {
      options.put("outbox_max_size", byteCount);
      return this;
    }

    /**
     * Sets the handler that gets every outcome, also those from before a restart. Its return lets
     * the outbox forget the outcome. If it throws, it gets that outcome again each second.
     */
    public Builder onCompletion(Handler<Completion> handler) {
      Objects.requireNonNull(handler, "handler");
      onCompletions(batch -> handler.handle(batch.get(0)));
      maxBatchSize = 1;
      return this;
    }

    /** Replaces {@link #onCompletion} for an application that records outcomes in batches. */
    public Builder onCompletions(Handler<List<Completion>> handler) {
      completionHandler = Objects.requireNonNull(handler, "handler");
      maxBatchSize = CompletionDispatcher.MAX_BATCH_SIZE;
      return this;
    }

    /** Adds one of up to 8 uplinks. Without any, the default routes are used. */
    public Builder uplink(Uplink uplink) {
      options.append("uplinks", uplink.toOptions());
      return this;
    }

    /** The default is true. Set it to false if tags are hashes or start again. */
    public Builder increasingTags(boolean value) {
      options.put("arbitrary_tags", !value);
      return this;
    }

    /** The default is NONE, because a compressed size can reveal a message's contents. */
    public Builder compression(Compression codec) {
      options.put("compression", codec.ordinal());
      return this;
    }

    public Sender open() {
      if (completionHandler == null) {
        throw new PullwireException(
            ErrorCode.INVALID_ARGUMENT, "a sender needs onCompletion or onCompletions");
      }
      options.put("wrapper_acknowledges", !hasExplicitAcknowledgement);
      Sender sender = openEndpoint(
          null, context -> new Sender(this, Native.openSender(options.encode(), context), context));
      int descriptor = sender.handle.call(Native::getSenderDescriptor);
      Threads.startDaemon("pullwire-poll", () -> sender.pollUntilClosed(descriptor));
      return sender;
    }

    @Override
    Builder self() {
      return this;
    }
  }
}
