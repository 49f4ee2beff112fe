package org.pullwire;

import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;

/**
 * A connection or a group. All methods are thread-safe. Each copies the payload before it returns.
 * Once the sender is closed, they throw a {@link PullwireException} with CLOSED.
 */
public abstract class Destination {
  private static final long HIGH_PRIORITY_INDEX = Long.MAX_VALUE;

  final Sender sender;
  /** The sender owns it, so it is valid during a call of the sender's handle. */
  final long pointer;
  /** For each connection, orders the waiting calls, so that small messages starve no large one. */
  private final Map<Long, ReentrantLock> waitQueues = new ConcurrentHashMap<>();
  private final AtomicInteger waiterCount = new AtomicInteger();

  Destination(Sender sender, long pointer) {
    this.sender = sender;
    this.pointer = pointer;
  }

  public final MessageId send(byte[] payload) throws InterruptedException {
    return send(payload, SendOptions.DEFAULT);
  }

  public final MessageId send(byte[] payload, SendOptions options) throws InterruptedException {
    return send(payload, options, Deadline.NO_TIMEOUT);
  }

  /**
   * Waits for space and, with a directory outbox, for the sync. After an exception the message is
   * not sent, except for CLOSED during the sync: then its completion tells what became of it.
   */
  public final MessageId send(byte[] payload, SendOptions options, Duration timeout)
      throws InterruptedException {
    Deadline deadline = new Deadline(timeout);
    MessageId id = MessageId.allocateId();
    waitForSpace(() -> submitMessage(payload, options, id), options, deadline);
    sender.waitForSync(id, deadline);
    return id;
  }

  /** Waits neither for space nor for the sync. The result is empty if the buffer is full. */
  public final Optional<MessageId> trySend(byte[] payload, SendOptions options) {
    Optional<MessageId> id = Optional.of(MessageId.allocateId());
    return submitMessage(payload, options, id.get()) ? id : Optional.empty();
  }

  public final CompletableFuture<Completion> deliver(byte[] payload, SendOptions options)
      throws InterruptedException {
    return deliver(payload, options, Deadline.NO_TIMEOUT);
  }

  /**
   * Waits for space, but not for the sync, and returns the future outcome. The completion handler
   * gets that outcome first. Cancelling the future affects neither the message nor the handler.
   */
  public final CompletableFuture<Completion> deliver(
      byte[] payload, SendOptions options, Duration timeout) throws InterruptedException {
    CompletableFuture<Completion> future = sender.completions.createFuture();
    waitForSpace(() -> submitWithFuture(payload, options, future), options, new Deadline(timeout));
    return future;
  }

  /** Like {@code deliver}, but the result is empty if the buffer is full. */
  public final Optional<CompletableFuture<Completion>> tryDeliver(
      byte[] payload, SendOptions options) {
    Optional<CompletableFuture<Completion>> future = Optional.of(sender.completions.createFuture());
    return submitWithFuture(payload, options, future.get()) ? future : Optional.empty();
  }

  public final void flush() throws InterruptedException {
    flush(Deadline.NO_TIMEOUT);
  }

  /** Like {@link Sender#flush(Duration)}, for the messages of this destination. */
  public final void flush(Duration timeout) throws InterruptedException {
    sender.flushMessages(ignored -> beginFlush(), timeout);
  }

  /** Sets the fields of {@code id}. Returns false if the buffer is full. */
  abstract boolean sendNatively(
      byte[] payload, long tag, boolean hasKey, long key, byte[] rareOptions, MessageId id);

  abstract long beginFlush();

  abstract long getFirstConnectionPointer();

  /** Returns a number that is equal for normal messages that compete for the same space. */
  abstract long getQueueIndex(SendOptions options);

  /**
   * Returns false if the buffer is full. An exception must mean that nothing is sent, so no caller
   * may let an allocation fail once this has returned true.
   */
  private boolean submitMessage(byte[] payload, SendOptions options, MessageId id) {
    Objects.requireNonNull(payload, "payload");
    if (sender.isClosing()) {
      throw sender.handle.createClosedError();
    }
    sender.handle.acquire();
    try {
      return sendNatively(payload, options.tag(), options.key().isPresent(),
          options.key().orElse(0), options.encodeRareOptions(), id);
    } finally {
      sender.handle.release();
    }
  }

  private boolean submitWithFuture(
      byte[] payload, SendOptions options, CompletableFuture<Completion> future) {
    return sender.completions.sendWithFuture(future, id -> submitMessage(payload, options, id));
  }

  /** Calls {@code submit} until it returns true. */
  private void waitForSpace(BooleanSupplier submit, SendOptions options, Deadline deadline)
      throws InterruptedException {
    Threads.checkInterrupt();
    long connection = getFirstConnectionPointer();
    boolean isReserved = sender.isDurable
        && sender.handle.call(ignored -> Native.reserveTag(connection, options.tag()));
    try {
      submitInOrder(submit, options, isReserved, deadline);
    } finally {
      if (isReserved) {
        releaseTag(connection, options.tag());
      }
    }
  }

  private void submitInOrder(BooleanSupplier submit, SendOptions options, boolean isReserved,
      Deadline deadline) throws InterruptedException {
    boolean isCallback = sender.callbacks.isCurrent();
    boolean isAccepted = (waiterCount.get() == 0 || isCallback) && submit.getAsBoolean();
    if (isAccepted) {
      return;
    }
    if (isCallback) {
      throw new PullwireException(ErrorCode.WOULD_BLOCK,
          "the send buffer is full, and a callback cannot wait for the space that it must free");
    }
    long index = options.priority() == Priority.HIGH ? HIGH_PRIORITY_INDEX : getQueueIndex(options);
    Lock queue = waitQueues.computeIfAbsent(index, key -> new ReentrantLock(true));
    waiterCount.incrementAndGet();
    try {
      // Reserved tags get space in their own order, which the queue could contradict.
      if (isReserved) {
        isAccepted = retryUntilAccepted(submit, deadline);
      } else if (queue.tryLock(deadline.getRemainingNanoseconds(), TimeUnit.NANOSECONDS)) {
        try {
          isAccepted = retryUntilAccepted(submit, deadline);
        } finally {
          queue.unlock();
        }
      }
    } finally {
      waiterCount.decrementAndGet();
    }
    if (!isAccepted) {
      throw new PullwireException(ErrorCode.TIMEOUT, "timed out: the send buffer is full");
    }
  }

  private void releaseTag(long connection, long tag) {
    // A freed sender has no reservations, and the caller must still get its result.
    if (sender.handle.tryAcquire()) {
      try {
        Native.releaseTag(connection, tag);
      } finally {
        sender.handle.release();
      }
    }
  }

  private boolean retryUntilAccepted(BooleanSupplier submit, Deadline deadline)
      throws InterruptedException {
    while (true) {
      long writableCount = sender.progress.getWritableCount();
      boolean isAccepted = submit.getAsBoolean();
      if (isAccepted || deadline.hasPassed()) {
        return isAccepted;
      }
      sender.progress.waitUntilWritable(writableCount, deadline);
    }
  }
}
