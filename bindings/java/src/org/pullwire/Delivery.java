package org.pullwire;

import java.lang.ref.Cleaner;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A message that the application must settle, from any thread. A second settlement throws an
 * {@link IllegalStateException}. Closing or garbage-collecting it releases an unsettled message.
 */
public final class Delivery implements AutoCloseable {
  private final Message message;
  /** Zero once the message is settled. */
  private final AtomicLong pointer;
  private final Cleaner.Cleanable cleanable;

  Delivery(Message message, long address) {
    this.message = message;
    AtomicLong owner = new AtomicLong(address);
    pointer = owner;
    cleanable = Threads.CLEANER.register(this, () -> {
      long unsettled = owner.getAndSet(0);
      if (unsettled != 0) {
        Native.releaseMessage(unsettled);
      }
    });
  }

  public Message message() {
    return message;
  }

  /** Takes the message. The sender gets DELIVERED once the receipt is in the store. */
  public void consume() {
    Native.consumeMessage(takePointer());
  }

  /** Also stores a reply of up to 1,024 bytes. After an exception the message is unsettled. */
  public synchronized void consume(byte[] reply) {
    Native.consumeWithReply(getPointer(), Objects.requireNonNull(reply, "reply"));
    takePointer();
  }

  /** Refuses the message for good. The sender gets REJECTED, with the code and the reason. */
  public void reject(int code, String reason) {
    byte[] text = reason.getBytes(StandardCharsets.UTF_8);
    Native.rejectMessage(takePointer(), code, text);
  }

  /** Returns the message, to come again: at once the first time, and then after a backoff. */
  public void release() {
    Native.releaseMessage(takePointer());
  }

  /** Returns the message for {@code delay}. It does not count for the maximum delivery count. */
  public void release(Duration delay) {
    long nanoseconds = Deadline.toNanoseconds(delay);
    Native.releaseMessageAfter(takePointer(), nanoseconds);
  }

  /** Returns whether the unsettled message has expired over a second ago. */
  public synchronized boolean isExpired() {
    return Native.isMessageExpired(getPointer());
  }

  public boolean isSettled() {
    return pointer.get() == 0;
  }

  /** Releases the message unless it is settled. */
  @Override
  public synchronized void close() {
    cleanable.clean();
  }

  /** Passes ownership of the native message to the caller. Returns 0 if it is settled. */
  synchronized long takePointerIfUnsettled() {
    long address = pointer.getAndSet(0);
    cleanable.clean();
    return address;
  }

  private synchronized long takePointer() {
    getPointer();
    return takePointerIfUnsettled();
  }

  private long getPointer() {
    if (isSettled()) {
      throw new IllegalStateException("the message " + message.id() + " is already settled");
    }
    return pointer.get();
  }
}
