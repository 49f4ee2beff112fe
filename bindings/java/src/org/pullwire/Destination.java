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
import java.util.function.Supplier;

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
    MessageId id = waitForSpace(() -> submitMessage(payload, options), options, deadline);
    sender.waitForSync(id, deadline);
    return id;
  }

  /** Waits neither for space nor for the sync. The result is empty if the buffer is full. */
  public final Optional<MessageId> trySend(byte[] payload, SendOptions options) {
    return Optional.ofNullable(submitMessage(payload, options));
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
    return waitForSpace(() -> submitWithFuture(payload, options), options, new Deadline(timeout));
  }

  /** Like {@code deliver}, but the result is empty if the buffer is full. */
  public final Optional<CompletableFuture<Completion>> tryDeliver(
      byte[] payload, SendOptions options) {
    return Optional.ofNullable(submitWithFuture(payload, options));
  }

  public final void flush() throws InterruptedException {
    flush(Deadline.NO_TIMEOUT);
  }

  /** Like {@link Sender#flush(Duration)}, for the messages of this destination. */
  public final void flush(Duration timeout) throws InterruptedException {
    sender.flushMessages(ignored -> beginFlush(), timeout);
  }

  /** Returns the encoded id, or null if the buffer is full. */
  abstract byte[] sendNatively(
      byte[] payload, long tag, boolean hasKey, long key, byte[] rareOptions);

  abstract long beginFlush();

  abstract long getFirstConnectionPointer();

  /** Returns a number that is equal for normal messages that compete for the same space. */
  abstract long getQueueIndex(SendOptions options);

  /** Returns null if the buffer is full. */
  private MessageId submitMessage(byte[] payload, SendOptions options) {
    Objects.requireNonNull(payload, "payload");
    if (sender.isClosing()) {
      throw sender.handle.createClosedError();
    }
    byte[] id = sender.handle.call(ignored -> sendNatively(payload, options.tag(),
        options.key().isPresent(), options.key().orElse(0), options.encodeRareOptions()));
    return id == null ? null : RecordDecoder.decodeValue(MessageId.class, id);
  }

  private CompletableFuture<Completion> submitWithFuture(byte[] payload, SendOptions options) {
    return sender.completions.sendWithFuture(() -> submitMessage(payload, options));
  }

  /** Calls {@code submit} until its result is not null. */
  private <T> T waitForSpace(Supplier<T> submit, SendOptions options, Deadline deadline)
      throws InterruptedException {
    Threads.checkInterrupt();
    boolean isCallback = sender.callbacks.isCurrent();
    T result = waiterCount.get() == 0 || isCallback ? submit.get() : null;
    if (result != null) {
      return result;
    }
    if (isCallback) {
      throw new PullwireException(ErrorCode.WOULD_BLOCK,
          "the send buffer is full, and a callback cannot wait for the space that it must free");
    }
    long index = options.priority() == Priority.HIGH ? HIGH_PRIORITY_INDEX : getQueueIndex(options);
    Lock queue = waitQueues.computeIfAbsent(index, key -> new ReentrantLock(true));
    long connection = getFirstConnectionPointer();
    waiterCount.incrementAndGet();
    try {
      // Reserved tags get space in their own order, which the queue could contradict.
      if (sender.handle.call(ignored -> Native.reserveTag(connection, options.tag()))) {
        try {
          result = retryUntilAccepted(submit, deadline);
        } finally {
          releaseTag(connection, options.tag());
        }
      } else if (queue.tryLock(deadline.getRemainingNanoseconds(), TimeUnit.NANOSECONDS)) {
        try {
          result = retryUntilAccepted(submit, deadline);
        } finally {
          queue.unlock();
        }
      }
    } finally {
      waiterCount.decrementAndGet();
    }
    if (result == null) {
      throw new PullwireException(ErrorCode.TIMEOUT, "timed out: the send buffer is full");
    }
    return result;
  }

  private void releaseTag(long connection, long tag) {
    try {
      sender.handle.run(ignored -> Native.releaseTag(connection, tag));
    } catch (PullwireException closed) {
      // A freed sender has no reservations, and the caller must still get its result.
      return;
    }
  }

  private <T> T retryUntilAccepted(Supplier<T> submit, Deadline deadline)
      throws InterruptedException {
    while (true) {
      long writableCount = sender.progress.getWritableCount();
      T result = submit.get();
      if (result != null || deadline.hasPassed()) {
        return result;
      }
      sender.progress.waitUntilWritable(writableCount, deadline);
    }
  }
}
