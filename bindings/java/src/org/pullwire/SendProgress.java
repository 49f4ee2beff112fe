package org.pullwire;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Lets threads wait for what a sender's events announce: free space, a sync, or an outcome. */
final class SendProgress {
  /** No event announces that a refused send would now fail, for example because of a close. */
  private static final Duration SEND_RETRY_INTERVAL = Duration.ofMillis(100);

  /** For each stream, the sequence below which the outbox has synced the messages. */
  private final Map<StreamId, Long> storedEnds = new HashMap<>();
  private volatile long writableCount;
  private volatile boolean isClosed;
  private volatile long failedPollCount;

  /** Also wakes the threads that wait in {@link #waitForOutput}. */
  synchronized void applyEvents(List<Event> events) {
    for (Event event : events) {
      if (event.kind() == EventKind.WRITABLE) {
        writableCount++;
      } else if (event.kind() == EventKind.STORED) {
        event.ranges().forEach(range -> storedEnds.merge(range.streamId(), range.end(), Math::max));
      }
    }
    notifyAll();
  }

  /** Ends all waits, now and later. */
  synchronized void markClosed() {
    isClosed = true;
    notifyAll();
  }

  synchronized void countFailedPoll() {
    failedPollCount++;
    notifyAll();
  }

  boolean isClosed() {
    return isClosed;
  }

  long getWritableCount() {
    return writableCount;
  }

  /** Waits for a WRITABLE event after the first {@code count}, or until a retry is due. */
  void waitUntilWritable(long count, Deadline deadline) throws InterruptedException {
    long timeout = Math.min(deadline.getRemainingNanoseconds(), SEND_RETRY_INTERVAL.toNanos());
    waitUntil(() -> writableCount != count, new Deadline(Duration.ofNanos(timeout)));
  }

  boolean waitUntilStored(MessageId id, Deadline deadline) throws InterruptedException {
    return waitUntil(() -> isStored(id), deadline);
  }

  /** Like {@link #waitUntilStored}, but also returns false after a poll has failed. */
  boolean waitUntilStoredOrPollFails(MessageId id, Deadline deadline) throws InterruptedException {
    long count = failedPollCount;
    return waitUntil(() -> isStored(id) || failedPollCount != count, deadline)
        && failedPollCount == count;
  }

  synchronized void waitForOutput(long timeoutNanoseconds) throws InterruptedException {
    TimeUnit.NANOSECONDS.timedWait(this, timeoutNanoseconds);
  }

  private boolean isStored(MessageId id) {
    return storedEnds.getOrDefault(id.streamId(), 0L) > id.sequence();
  }

  private synchronized boolean waitUntil(BooleanSupplier condition, Deadline deadline)
      throws InterruptedException {
    while (!condition.getAsBoolean()) {
      if (isClosed || deadline.hasPassed()) {
        return false;
      }
      waitForOutput(deadline.getRemainingNanoseconds());
    }
    return true;
  }
}
