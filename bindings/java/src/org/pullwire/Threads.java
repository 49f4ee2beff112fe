package org.pullwire;

import java.lang.ref.Cleaner;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The library's Java threads. All are daemons, so none keeps the JVM from exiting. */
final class Threads {
  static final Cleaner CLEANER = Cleaner.create();
  /** Runs native calls that an interrupt cannot end. */
  static final ExecutorService BACKGROUND =
      Executors.newCachedThreadPool(createFactory("pullwire-call"));
  private static final long FAILURE_DELAY_NANOSECONDS = 100_000_000;

  private Threads() {}

  static ThreadFactory createFactory(String name) {
    return task -> {
      Thread thread = new Thread(task, name);
      thread.setDaemon(true);
      return thread;
    };
  }

  static void startDaemon(String name, Runnable task) {
    createFactory(name).newThread(task).start();
  }

  /** Logs each failure of {@code step} and continues, also while the heap is exhausted. */
  static void repeatUntil(BooleanSupplier isDone, String failureText, Runnable step) {
    // The first call of a method may allocate.
    LockSupport.parkNanos(0);
    while (!isDone.getAsBoolean()) {
      try {
        step.run();
      } catch (Throwable failure) {
        Log.writeFailure(failureText, failure);
        LockSupport.parkNanos(FAILURE_DELAY_NANOSECONDS);
      }
    }
  }

  /** After an interrupt, {@code call} continues in the background. */
  static void runInterruptibly(Runnable call) throws InterruptedException {
    checkInterrupt();
    try {
      BACKGROUND.submit(call).get();
    } catch (ExecutionException error) {
      throw wrapFailure(error.getCause());
    }
  }

  /** Returns an exception for another thread's failure, with the stack trace of this thread. */
  static PullwireException wrapFailure(Throwable failure) {
    ErrorCode code = failure instanceof PullwireException cause ? cause.code() : ErrorCode.INTERNAL;
    return new PullwireException(code, failure.getMessage(), failure);
  }

  /** A native thread starts without a context class loader, which frameworks need. */
  static void provideClassLoader(ClassLoader loader) {
    if (Thread.currentThread().getContextClassLoader() == null) {
      Thread.currentThread().setContextClassLoader(loader);
    }
  }

  static void checkInterrupt() throws InterruptedException {
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
  }
}
