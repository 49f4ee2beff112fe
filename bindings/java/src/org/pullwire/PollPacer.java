package org.pullwire;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Makes a busy sender poll once a millisecond. Each poll and each acknowledgement takes the lock
 * that the sending threads need. See journal/java.md.
 */
final class PollPacer {
  private static final Duration INTERVAL = Duration.ofMillis(1);
  /** Below this count in an interval, no completion is delayed. */
  private static final int BUSY_COMPLETION_COUNT = 64;

  private Deadline intervalEnd = new Deadline(INTERVAL);
  private int intervalCompletionCount;

  /** Call it after each poll. */
  void pauseIfBusy(int completionCount) {
    if (intervalEnd.hasPassed()) {
      intervalEnd = new Deadline(INTERVAL);
      intervalCompletionCount = 0;
    }
    intervalCompletionCount += completionCount;
    if (intervalCompletionCount >= BUSY_COMPLETION_COUNT) {
      LockSupport.parkNanos(intervalEnd.getRemainingNanoseconds());
    }
  }
}
