package org.pullwire;

import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;

/** The pointer to a native endpoint. It is freed only when no call uses it. */
final class Handle {
  /** A ReentrantReadWriteLock allocates after it has counted a reader, so a full heap leaks one. */
  private final ReadWriteLock lock = new StampedLock().asReadWriteLock();
  private final String description;
  private final long pointer;
  private volatile boolean isRetired;

  Handle(String description, long pointer) {
    this.description = description;
    this.pointer = pointer;
  }

  /** Returns the pointer, which stays valid until this thread calls {@link #release}. */
  long acquire() {
    if (!tryAcquire()) {
      throw createClosedError();
    }
    return pointer;
  }

  /** Like {@link #acquire}, but returns false once the handle is retired. */
  boolean tryAcquire() {
    // Only `retire` takes the write lock. A callback must not wait for it.
    if (lock.readLock().tryLock()) {
      if (!isRetired) {
        return true;
      }
      release();
    }
    return false;
  }

  void release() {
    lock.readLock().unlock();
  }

  <T> T call(LongFunction<T> function) {
    long value = acquire();
    try {
      return function.apply(value);
    } finally {
      release();
    }
  }

  void run(LongConsumer action) {
    call(value -> {
      action.accept(value);
      return null;
    });
  }

  /** Refuses further calls, waits for the running ones, and returns the pointer to be freed. */
  long retire() {
    isRetired = true;
    lock.writeLock().lock();
    lock.writeLock().unlock();
    return pointer;
  }

  PullwireException createClosedError() {
    return new PullwireException(ErrorCode.CLOSED, "the " + description + " is closed");
  }
}
