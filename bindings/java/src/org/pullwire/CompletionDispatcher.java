package org.pullwire;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Predicate;

/**
 * Passes outcomes to the application's handler and to their futures. It acknowledges an outcome
 * only after the handler has returned for it. A native queue has the outcomes until then, so each
 * step can be repeated after an OutOfMemoryError. The counts are positions in that queue.
 */
final class CompletionDispatcher {
  static final int MAX_BATCH_SIZE = 4096;

  private final CallbackThread callbacks;
  private final Handler<List<Completion>> handler;
  private final int maxBatchSize;
  private final Map<MessageId, CompletableFuture<Completion>> futures = new ConcurrentHashMap<>();
  /** A send holds the read lock until it has registered its future. */
  private final ReadWriteLock registrationLock = new StampedLock().asReadWriteLock();
  /** The list of the futures that a full heap has kept out of the map. This monitor guards it. */
  private CallbackFuture<Completion> unregisteredFutures;
  private final long queue = Native.createCompletionQueue();
  /** These two are written under the sender's poll lock. */
  private volatile long polledCount;
  private long postedCount;
  /** Set when a task has failed by itself, and must be posted again. */
  private volatile boolean hasAbortedTask;
  /** These four are written on the callback thread; the first one also under this monitor. */
  private long finishedCount;
  private boolean hasFailedCompletions;
  private boolean isRetryPosted;
  private Throwable lastFailure;

  CompletionDispatcher(
      CallbackThread callbacks, Handler<List<Completion>> handler, int maxBatchSize) {
    this.callbacks = callbacks;
    this.handler = handler;
    this.maxBatchSize = maxBatchSize;
  }

  CompletableFuture<Completion> createFuture() {
    return new CallbackFuture<>(MessageId.allocateId());
  }

  /** Registers a result of {@link #createFuture} if {@code trySend} accepts its message. */
  boolean sendWithFuture(CompletableFuture<Completion> result, Predicate<MessageId> trySend) {
    CallbackFuture<Completion> future = (CallbackFuture<Completion>) result;
    registrationLock.readLock().lock();
    try {
      if (!trySend.test(future.id)) {
        return false;
      }
      try {
        futures.put(future.id, future);
      } catch (OutOfMemoryError | BootstrapMethodError error) {
        synchronized (this) {
          future.next = unregisteredFutures;
          unregisteredFutures = future;
        }
      }
      return true;
    } finally {
      registrationLock.readLock().unlock();
    }
  }

  /** Passes the sender's new outcomes to the callback thread, and returns their number. */
  int pollCompletions(Handle sender) {
    long previousCount = polledCount;
    long end = sender.call(pointer -> Native.pollCompletions(queue, pointer));
    polledCount = end;
    if (hasAbortedTask) {
      hasAbortedTask = false;
      postedCount = -1;
    }
    if (end > postedCount) {
      callbacks.post(() -> handleCompletions(end));
      postedCount = end;
    }
    return (int) (end - previousCount);
  }

  /** Waits until the handler has been called for the completions that were polled so far. */
  synchronized void waitUntilHandled(Deadline deadline) throws InterruptedException {
    for (long end = polledCount; finishedCount < end;) {
      if (deadline.hasPassed()) {
        throw new PullwireException(ErrorCode.TIMEOUT, "timed out: a callback has not returned");
      }
      TimeUnit.NANOSECONDS.timedWait(this, deadline.getRemainingNanoseconds());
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
    long count = Native.freeCompletionQueue(queue);
    if (count > 0) {
      throw new PullwireException(ErrorCode.CLOSED,
          "the completion handler has failed for " + count + " outcomes", lastFailure);
    }
  }

  private void waitForRegistrations() {
    registrationLock.writeLock().lock();
    registrationLock.writeLock().unlock();
    synchronized (this) {
      while (unregisteredFutures != null) {
        CallbackFuture<Completion> future = unregisteredFutures;
        futures.put(future.id, future);
        unregisteredFutures = future.next;
        future.next = null;
      }
    }
  }

  private void handleCompletions(long end) {
    try {
      waitForRegistrations();
      while (finishedCount < end) {
        byte[] encoded =
            Native.peekCompletions(queue, (int) Math.min(end - finishedCount, MAX_BATCH_SIZE));
        handleBatches(RecordDecoder.decodeSequence(Completion.class, encoded));
      }
      if (hasFailedCompletions && !isRetryPosted) {
        callbacks.postRetry(this::retryFailedCompletions);
        isRetryPosted = true;
        Log.writeFailure("the completion handler has failed, and is called again", lastFailure);
      }
    } catch (Throwable failure) {
      hasAbortedTask = true;
      throw failure;
    }
  }

  private void retryFailedCompletions() {
    isRetryPosted = false;
    hasFailedCompletions = false;
    handleCompletions(Native.requeueFailedCompletions(queue));
  }

  private void handleBatches(List<Completion> completions) {
    int handledCount = 0;
    try {
      for (int begin = 0; begin < completions.size(); begin += maxBatchSize) {
        int count = Math.min(maxBatchSize, completions.size() - begin);
        if (callHandler(completions.subList(begin, begin + count))) {
          handledCount += count;
        } else {
          finishCompletions(handledCount, true);
          handledCount = 0;
          finishCompletions(count, false);
          hasFailedCompletions = true;
        }
      }
    } finally {
      finishCompletions(handledCount, true);
    }
  }

  private void finishCompletions(int count, boolean areHandled) {
    Native.finishCompletions(queue, count, areHandled);
    synchronized (this) {
      finishedCount += count;
      notifyAll();
    }
  }

  private boolean callHandler(List<Completion> completions) {
    callbacks.adoptCurrentThread();
    try {
      handler.handle(completions);
      return true;
    } catch (Throwable failure) {
      lastFailure = failure;
      return false;
    } finally {
      for (Completion completion : completions) {
        CompletableFuture<Completion> future = futures.get(completion.id());
        if (future != null) {
          future.complete(completion);
          futures.remove(completion.id());
        }
      }
    }
  }

  /** Refuses a wait on the callback thread, because only that thread could end it. */
  private final class CallbackFuture<T> extends CompletableFuture<T> {
    /** Null for a dependent stage. */
    private final MessageId id;
    private CallbackFuture<T> next;

    CallbackFuture(MessageId id) {
      this.id = id;
    }

    @Override
    public <U> CompletableFuture<U> newIncompleteFuture() {
      return new CallbackFuture<>(null);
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
