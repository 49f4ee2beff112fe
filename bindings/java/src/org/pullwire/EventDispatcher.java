package org.pullwire;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Passes events to the application's handler, and repeats a report until that has returned. */
final class EventDispatcher {
  private final CallbackThread callbacks;
  private final Handler<Event> handler;
  private final Consumer<Event> acknowledgeReport;
  /** The reports that the handler has yet to get. */
  private final List<Event> unhandledReports = new ArrayList<>();
  /** Keeps a slow handler from accumulating equal WRITABLE events. */
  private final Set<Event> queuedWritableEvents = new HashSet<>();
  private final CompletableFuture<Void> closing = new CompletableFuture<>();
  /** Whether the native context may have events that are not queued yet. */
  private boolean hasFailedPoll;

  /** {@code handler} may be null. {@code acknowledgeReport} follows its call for a report. */
  EventDispatcher(
      CallbackThread callbacks, Handler<Event> handler, Consumer<Event> acknowledgeReport) {
    this.callbacks = callbacks;
    this.handler = handler;
    this.acknowledgeReport = acknowledgeReport;
  }

  /**
   * Passes the events of {@code poll} to {@code observer}, and queues them for the handler. After a
   * failure, the native {@code context} keeps them for the next call.
   */
  synchronized void pollEvents(
      long context, Supplier<byte[]> poll, Consumer<List<Event>> observer) {
    hasFailedPoll = true;
    List<Event> events = RecordDecoder.decodeSequence(Event.class, poll.get());
    observer.accept(events);
    events.forEach(this::queueEvent);
    Native.forgetEvents(context);
    hasFailedPoll = false;
  }

  /**
   * Takes an event from a consumer's thread. That thread waits for the handler of a report, because
   * the handler's acknowledgement would cover the next report before this class has it.
   */
  void dispatchEvent(Event event) {
    queueEvent(event);
    if (handler != null && event.kind().isReport()) {
      CompletableFuture<Void> handled = new CompletableFuture<>();
      callbacks.post(() -> handled.complete(null));
      CompletableFuture.anyOf(handled, closing).join();
    }
  }

  /** Ends the waits of {@link #dispatchEvent}, so that a blocked handler delays no drain. */
  void markClosing() {
    closing.complete(null);
  }

  private synchronized void queueEvent(Event event) {
    if (handler == null || event.kind() == EventKind.STORED
        || queuedWritableEvents.contains(event)) {
      return;
    }
    callbacks.post(() -> callHandler(event));
    if (event.kind().isReport()) {
      unhandledReports.add(event);
    } else if (event.kind() == EventKind.WRITABLE) {
      queuedWritableEvents.add(event);
    }
  }

  /**
   * The native call {@code acknowledge} covers each polled report that {@code isCovered} accepts.
   * It is omitted while the handler has yet to get one of those; the call for that one covers all.
   */
  synchronized void acknowledgeHandledReports(Predicate<Event> isCovered, Runnable acknowledge) {
    if (hasFailedPoll) {
      throw new PullwireException(
          ErrorCode.OUT_OF_MEMORY, "cannot acknowledge a report after a failed poll of the events");
    }
    if (unhandledReports.stream().noneMatch(isCovered)) {
      acknowledge.run();
    }
  }

  private void callHandler(Event event) {
    synchronized (this) {
      if (event.kind().isReport()) {
        unhandledReports.remove(event);
      } else if (event.kind() == EventKind.WRITABLE) {
        queuedWritableEvents.remove(event);
      }
    }
    try {
      handler.handle(event);
    } catch (Throwable failure) {
      if (event.kind().isReport()) {
        synchronized (this) {
          unhandledReports.add(event);
        }
        callbacks.postRetry(() -> callHandler(event));
      }
      Log.writeFailure("the event handler has failed for " + event, failure);
      return;
    }
    if (event.kind().isReport()) {
      acknowledgeReport.accept(event);
    }
  }
}
