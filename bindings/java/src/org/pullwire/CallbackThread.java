package org.pullwire;

import java.time.Duration;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Runs the handlers of one endpoint, one at a time. */
final class CallbackThread {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);
  /** Of the endpoint whose callback the thread is running. */
  private static final ThreadLocal<CallbackThread> CURRENT = new ThreadLocal<>();

  private final ClassLoader classLoader = Thread.currentThread().getContextClassLoader();
  /** It drops the tasks that come after {@link #stop}. */
  private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
      1, Threads.createFactory("pullwire-callback"), new ThreadPoolExecutor.DiscardPolicy());

  CallbackThread() {
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  void post(Runnable task) {
    executor.execute(wrapTask(task));
  }

  void postRetry(Runnable task) {
    executor.schedule(wrapTask(task), RETRY_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
  }

  void postRepeatedly(Runnable task, Duration interval) {
    executor.scheduleWithFixedDelay(wrapTask(task), 0, interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** An OutOfMemoryError in the executor's own code ends its thread. */
  void replaceEndedThread() {
    executor.prestartCoreThread();
  }

  /** Marks the calling thread, which is the library's, as one that runs callbacks. */
  void adoptCurrentThread() {
    CURRENT.set(this);
    Threads.provideClassLoader(classLoader);
    // An interrupt that one callback has left must not fail the next.
    Thread.interrupted();
  }

  boolean isCurrent() {
    return CURRENT.get() == this;
  }

  /** Runs {@code action} as a callback on a thread that may be the application's. */
  boolean callOnCurrentThread(BooleanSupplier action) {
    CallbackThread previous = CURRENT.get();
    Threads.provideClassLoader(classLoader);
    CURRENT.set(this);
    try {
      return action.getAsBoolean();
    } finally {
      CURRENT.set(previous);
    }
  }

  /** Waits for the posted tasks, but not for retries that are not due. */
  void stop() {
    executor.shutdown();
    while (!executor.isTerminated()) {
      try {
        executor.awaitTermination(1, TimeUnit.DAYS);
      } catch (InterruptedException interruption) {
        Log.writeFailure("close continues to wait for the callbacks", interruption);
      }
    }
  }

  private Runnable wrapTask(Runnable task) {
    // Loading a literal may allocate, and an error in the catch block would end a repeated task.
    String failureText = "a task of the callback thread has failed";
    return () -> {
      try {
        try {
          adoptCurrentThread();
        } finally {
          task.run();
        }
      } catch (Throwable failure) {
        Log.writeFailure(failureText, failure);
      }
    };
  }
}
