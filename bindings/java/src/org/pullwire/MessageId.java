package org.pullwire;

/** Identifies a message among those of one sender name, across reconnects and restarts. */
public record MessageId(StreamId streamId, long sequence) {
  long[] toWords() {
    return new long[] {streamId.highBits(), streamId.lowBits(), sequence};
  }
}
