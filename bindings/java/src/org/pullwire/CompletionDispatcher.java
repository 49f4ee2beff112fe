package org.pullwire;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/**
 * Passes outcomes to the application's handler and to their futures. It acknowledges an outcome
 * only after the handler has returned for it.
 */
final class CompletionDispatcher {
  private final CallbackThread callbacks;
  private final Handler<List<Completion>> handler;
  private final int maxBatchSize;
  private final Map<MessageId, CompletableFuture<Completion>> futures = new ConcurrentHashMap<>();
  /** A send holds the read lock until it has registered its future. */
  private final ReadWriteLock registrationLock = new ReentrantReadWriteLock();
  /** The native completions for which the handler has failed. Used on the callback thread. */
  private final List<Long> failedPointers = new ArrayList<>();
  private Throwable lastFailure;
  private volatile CountDownLatch lastBatchHandled = new CountDownLatch(0);

  CompletionDispatcher(
      CallbackThread callbacks, Handler<List<Completion>> handler, int maxBatchSize) {
    this.callbacks = callbacks;
    this.handler = handler;
    this.maxBatchSize = maxBatchSize;
  }

  /** Returns the future of the message that {@code trySend} accepts, or null if it returns null. */
  CompletableFuture<Completion> sendWithFuture(Supplier<MessageId> trySend) {
    CompletableFuture<Completion> future = new CallbackFuture<>();
    registrationLock.readLock().lock();
    try {
      MessageId id = trySend.get();
      if (id == null) {
        return null;
      }
      futures.put(id, future);
      return future;
    } finally {
      registrationLock.readLock().unlock();
    }
  }

  /** Takes ownership of the native completions. */
  void dispatchCompletions(long[] pointers) {
    if (pointers.length > 0) {
      CountDownLatch handled = new CountDownLatch(1);
      lastBatchHandled = handled;
      callbacks.post(() -> {
        try {
          handleCompletions(pointers);
        } finally {
          handled.countDown();
        }
      });
    }
  }

  /** Waits until the handler has been called for the completions that were dispatched so far. */
  void waitUntilHandled(Deadline deadline) throws InterruptedException {
    if (!lastBatchHandled.await(deadline.getRemainingNanoseconds(), TimeUnit.NANOSECONDS)) {
      throw new PullwireException(ErrorCode.TIMEOUT, "timed out: a callback has not returned");
    }
  }

  /** Posts the last task: another attempt for the failed outcomes, and the end of all futures. */
  void postLastTask() {
    callbacks.post(() -> {
      retryFailedCompletions();
      waitForRegistrations();
      futures.values().forEach(future -> future.completeExceptionally(new PullwireException(
          ErrorCode.CLOSED, "the sender was closed; the message stays in its outbox")));
      futures.clear();
    });
  }

  /** Frees what the handler has not taken, and reports that. The callback thread has ended. */
  void discardFailedCompletions() {
    failedPointers.forEach(Native::freeCompletion);
    if (!failedPointers.isEmpty()) {
      throw new PullwireException(ErrorCode.CLOSED,
          "the completion handler has failed for " + failedPointers.size() + " outcomes",
          lastFailure);
    }
  }

  private void waitForRegistrations() {
    registrationLock.writeLock().lock();
    registrationLock.writeLock().unlock();
  }

  private void handleCompletions(long[] pointers) {
    waitForRegistrations();
    boolean hadFailures = !failedPointers.isEmpty();
    long[] handledPointers = new long[pointers.length];
    int handledCount = 0;
    for (int begin = 0; begin < pointers.length; begin += maxBatchSize) {
      int count = Math.min(maxBatchSize, pointers.length - begin);
      if (callHandler(pointers, begin, count)) {
        System.arraycopy(pointers, begin, handledPointers, handledCount, count);
        handledCount += count;
      } else {
        Arrays.stream(pointers, begin, begin + count).forEach(failedPointers::add);
      }
    }
    Native.acknowledgeCompletions(Arrays.copyOf(handledPointers, handledCount));
    if (!hadFailures && !failedPointers.isEmpty()) {
      callbacks.postRetry(this::retryFailedCompletions);
      Log.writeFailure("the completion handler has failed, and is called again", lastFailure);
    }
  }

  private void retryFailedCompletions() {
    long[] pointers = failedPointers.stream().mapToLong(Long::longValue).toArray();
    failedPointers.clear();
    handleCompletions(pointers);
  }

  private boolean callHandler(long[] pointers, int begin, int count) {
    List<Completion> completions = new ArrayList<>(count);
    try {
      for (int index = begin; index < begin + count; index++) {
        completions.add(
            RecordDecoder.decodeValue(Completion.class, Native.encodeCompletion(pointers[index])));
      }
      callbacks.adoptCurrentThread();
      handler.handle(Collections.unmodifiableList(completions));
      return true;
    } catch (Throwable failure) {
      lastFailure = failure;
      return false;
    } finally {
      for (Completion completion : completions) {
        CompletableFuture<Completion> future = futures.remove(completion.id());
        if (future != null) {
          future.complete(completion);
        }
      }
    }
  }

  /** Refuses a wait on the callback thread, because only that thread could end it. */
  private final class CallbackFuture<T> extends CompletableFuture<T> {
    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      return new CallbackFuture<>();
    }

    @Override
    public T get() throws InterruptedException, ExecutionException {
      checkThread();
      return super.get();
    }

    @Override
    public T join() {
      checkThread();
      return super.join();
    }

    private void checkThread() {
      if (!isDone() && callbacks.isCurrent()) {
        throw new IllegalStateException("a callback of a sender cannot wait for its outcomes");
      }
    }
  }
}
