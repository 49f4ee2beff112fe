package org.pullwire;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** The end of a timeout. */
final class Deadline {
  /** About 146 years, so that the sum of two timeouts does not overflow. */
  static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE / 2);

  private final long endTime;

  Deadline(Duration timeout) {
    endTime = System.nanoTime() + toNanoseconds(timeout);
  }

  /** A negative duration counts as zero, as it does in {@code java.util.concurrent}. */
  static long toNanoseconds(Duration duration) {
    return Math.max(0, Math.min(TimeUnit.NANOSECONDS.convert(duration), NO_TIMEOUT.toNanos()));
  }

  long getRemainingNanoseconds() {
    return Math.max(0, endTime - System.nanoTime());
  }

  boolean hasPassed() {
    return getRemainingNanoseconds() == 0;
  }
}
