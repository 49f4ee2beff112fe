package org.pullwire;

/** Identifies a message among those of one sender name, across reconnects and restarts. */
public record MessageId(StreamId streamId, long sequence) {
  /**
   * Returns an id whose fields a native send sets before any other code reads them. An id that was
   * allocated after the send could fail on a full heap, although the message is sent.
   */
  static MessageId allocateId() {
    return new MessageId(new StreamId(0, 0), 0);
  }

  long[] toWords() {
    return new long[] {streamId.highBits(), streamId.lowBits(), sequence};
  }
}
