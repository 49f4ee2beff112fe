package org.pullwire;

import java.time.Duration;

/** The messages of a sender for one receiver and its standbys. */
public final class Connection extends Destination {
  private final int index;

  Connection(Sender sender, long pointer) {
    super(sender, pointer);
    index = Native.getConnectionIndex(pointer);
  }

  /** Counts the sender's connections from 0. */
  public int index() {
    return index;
  }

  public RecoveredState getRecoveredState() {
    return RecordDecoder.decodeValue(
        RecoveredState.class, sender.handle.call(ignored -> Native.getRecoveredState(pointer)));
  }

  /** Requests link credit for a message of about that size, to be sent after {@code delay}. */
  public void announce(long byteCount, Duration delay) {
    sender.handle.run(ignored -> Native.announceMessage(
        pointer, Options.checkCount(byteCount, "byteCount"), Deadline.toNanoseconds(delay)));
  }

  /** Adds the input that the application has yet to send to the statistics of both ends. */
  public void setInputBacklog(long messageCount, long byteCount, Duration oldestAge) {
    sender.handle.run(ignored -> Native.setInputBacklog(pointer,
        Options.checkCount(messageCount, "messageCount"),
        Options.checkCount(byteCount, "byteCount"), Deadline.toNanoseconds(oldestAge)));
  }

  @Override
  boolean sendNatively(
      byte[] payload, long tag, boolean hasKey, long key, byte[] rareOptions, MessageId id) {
    return Native.sendOnConnection(pointer, payload, tag, hasKey, key, rareOptions, id);
  }

  @Override
  long beginFlush() {
    return Native.beginConnectionFlush(pointer);
  }

  @Override
  long getFirstConnectionPointer() {
    return pointer;
  }

  @Override
  long getQueueIndex(SendOptions options) {
    return 0;
  }
}
