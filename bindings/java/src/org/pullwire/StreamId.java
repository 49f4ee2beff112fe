package org.pullwire;

import java.util.HexFormat;

/** Identifies a run of sequence numbers of one sender. */
public record StreamId(long highBits, long lowBits) {
  /** Returns 32 hexadecimal digits, as the logs and the command print them. */
  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(highBits) + HexFormat.of().toHexDigits(lowBits);
  }
}
