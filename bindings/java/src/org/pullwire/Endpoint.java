package org.pullwire;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;

/**
 * What a sender, a receiver and a consumer have in common. All methods are thread-safe. An endpoint
 * runs until it is closed or the JVM exits, also if the application keeps no reference to it.
 */
public abstract class Endpoint implements AutoCloseable {
  private static final Duration DEFAULT_CLOSE_TIMEOUT = Duration.ofSeconds(5);
  /** How long {@code close} waits, beyond its timeout, for callbacks and the disk. */
  private static final Duration CLOSE_GRACE_TIME = Duration.ofSeconds(10);

  final Handle handle;
  final long context;
  final CallbackThread callbacks;
  private final AtomicBoolean isClosing = new AtomicBoolean();
  private final CountDownLatch closed = new CountDownLatch(1);
  /** Of the close, until a caller has got it. */
  private final AtomicReference<Throwable> closeFailure = new AtomicReference<>();

  Endpoint(Handle handle, long context, CallbackThread callbacks) {
    this.handle = handle;
    this.context = context;
    this.callbacks = callbacks;
  }

  /** Makes later handshakes use {@code credentials}, and disconnects peers that they distrust. */
  public abstract void setCredentials(Credentials credentials);

  /** Returns the statistics in Prometheus's text format, with the series of the command. */
  public abstract String formatMetrics();

  /** Calls {@link #close(Duration)} with 5 seconds. */
  @Override
  public final void close() {
    close(DEFAULT_CLOSE_TIMEOUT);
  }

  /**
   * Drains for up to {@code timeout}, runs the remaining callbacks, and frees all resources. An
   * interrupt ends the drain, and the thread stays interrupted. A further call can shorten the
   * drain. In a callback of this endpoint, the call returns at once and the close continues.
   *
   * @throws PullwireException with TIMEOUT if a message was left, or if a callback still runs 10
   *     seconds after the timeout. The endpoint is closed nevertheless.
   */
  public final void close(Duration timeout) {
    long nanoseconds = Deadline.toNanoseconds(timeout);
    if (isClosing.compareAndSet(false, true)) {
      Threads.BACKGROUND.execute(() -> runClose(nanoseconds));
    } else {
      shortenDrain(nanoseconds);
    }
    if (!callbacks.isCurrent()) {
      waitUntilClosed(new Deadline(CLOSE_GRACE_TIME.plusNanos(nanoseconds)));
    }
  }

  /** Waits until another thread has closed the endpoint. */
  public final void awaitClose() throws InterruptedException {
    closed.await();
  }

  final boolean isClosing() {
    return isClosing.get();
  }

  /** Calls the native close function, which several threads may do at once. */
  abstract void drain(long timeoutNanoseconds);

  /** Called once, after the drain. It stops the callbacks, retires the handle and frees it. */
  abstract void destroy();

  private void runClose(long timeoutNanoseconds) {
    List<Runnable> steps = List.of(() -> drain(timeoutNanoseconds), this::destroy,
        () -> Native.freeContext(context), Log::writeQueuedLines);
    for (Runnable step : steps) {
      try {
        step.run();
      } catch (Throwable failure) {
        if (!closeFailure.compareAndSet(null, failure)) {
          closeFailure.get().addSuppressed(failure);
        }
      }
    }
    closed.countDown();
  }

  private void shortenDrain(long timeoutNanoseconds) {
    if (closed.getCount() > 0) {
      // The first call reports the result, so this future is not needed.
      Threads.BACKGROUND.submit(() -> drain(timeoutNanoseconds));
    }
  }

  /** The wait is bounded because a callback may wait for the caller, as it does in System.exit. */
  private void waitUntilClosed(Deadline deadline) {
    try {
      if (!closed.await(deadline.getRemainingNanoseconds(), TimeUnit.NANOSECONDS)) {
        throw new PullwireException(ErrorCode.TIMEOUT,
            "a callback or a storage call has not returned; the close continues in the background");
      }
    } catch (InterruptedException interruption) {
      shortenDrain(0);
      try {
        waitUntilClosed(new Deadline(CLOSE_GRACE_TIME));
      } finally {
        Thread.currentThread().interrupt();
      }
    }
    Throwable failure = closeFailure.getAndSet(null);
    if (failure != null) {
      throw Threads.wrapFailure(failure);
    }
  }
}
