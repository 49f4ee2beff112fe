package org.pullwire;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Closes, interrupts, cancellations, failing callbacks, garbage collection and exit. */
class LifecycleTest extends EndpointCase {
  private static final byte[] LARGE_PAYLOAD = new byte[1 << 20];

  @Test
  void aCloseEndsEveryWaitAndReportsEveryMessage() throws Exception {
    Sender sender = openSender();
    Connection connection = connect(sender);
    CompletableFuture<Completion> future = connection.deliver(PAYLOAD, SendOptions.DEFAULT);
    int count = 1 + fillBuffer(connection, LARGE_PAYLOAD);
    List<Task<?>> tasks = List.of(
        startTask(() -> connection.send(LARGE_PAYLOAD)).waitUntilBlocked(),
        startTask(() -> connection.deliver(LARGE_PAYLOAD, SendOptions.DEFAULT)).waitUntilBlocked(),
        startTask(() -> {
          sender.flush();
          return null;
        }).waitUntilBlocked());
    assertFails(ErrorCode.TIMEOUT, () -> sender.close(Duration.ZERO));

    assertEquals(Outcome.NOT_DELIVERED, future.getNow(null).outcome());
    assertEquals(count, completions.size());
    for (Task<?> task : tasks.subList(0, 2)) {
      assertEquals(ErrorCode.CLOSED, ((PullwireException) task.getFailure()).code());
    }
    waitUntil(tasks.get(2).future()::isDone);
    assertFails(ErrorCode.CLOSED, () -> connection.send(PAYLOAD));
    assertFails(ErrorCode.CLOSED, connection::getRecoveredState);
    assertFails(ErrorCode.CLOSED, sender::formatMetrics);
    sender.close();
  }

  @Test
  void aMessageThatStaysInTheOutboxFailsItsFuture() throws Exception {
    Sender first = buildDurableSender().open();
    CompletableFuture<Completion> future = connect(first).deliver(PAYLOAD, SendOptions.ofTag(3));
    waitUntil(() -> !first.readOutbox("agg1", 0).isEmpty());
    closeAtOnce(first);
    Throwable failure = assertThrows(CompletionException.class, future::join).getCause();
    assertEquals(ErrorCode.CLOSED, ((PullwireException) failure).code());
    startConsuming(buildReceiver());
    connect(closeLater(buildDurableSender().open()));
    assertEquals(3, take(completions).tag());
  }

  @Test
  void concurrentClosesLoseNoAcceptedMessage() throws Exception {
    for (int round = 0; round < 10; round++) {
      Receiver receiver = startConsuming(buildReceiver());
      Sender sender = openSender();
      Connection connection = connect(sender);
      Set<MessageId> acceptedIds = ConcurrentHashMap.newKeySet();
      List<Task<Object>> callers = Stream.<Callable<?>>of(
          () -> acceptedIds.add(connection.send(PAYLOAD)),
          () -> acceptedIds.add(connection.send(LARGE_PAYLOAD)),
          sender::getStatistics, receiver::formatMetrics).map(call -> startTask(() -> {
            while (true) {
              call.call();
            }
          })).toList();
      waitUntil(() -> !completions.isEmpty());
      List<Task<Object>> closers = Stream.of(sender, receiver, sender, receiver)
          .map(endpoint -> startTask(Executors.callable(() -> closeAtOnce(endpoint)))).toList();
      for (Task<?> task : closers) {
        task.future().get();
      }
      for (Task<?> task : callers) {
        assertEquals(ErrorCode.CLOSED, ((PullwireException) task.getFailure()).code());
      }
      assertEquals(acceptedIds.size(), completions.size());
      assertEquals(acceptedIds,
          completions.stream().map(Completion::id).collect(Collectors.toSet()));
      completions.clear();
    }
  }

  @Test
  void eachCallbackCanCloseItsEndpoint() throws Exception {
    CompletableFuture<Receiver> authorizing = new CompletableFuture<>();
    authorizing.complete(closeLater(buildReceiver().authorize(name -> {
      authorizing.join().close();
      return false;
    }).open()));
    CompletableFuture<Sender> sender = new CompletableFuture<>();
    sender.complete(closeLater(
        buildSender().outboxInMemory().onCompletion(completion -> sender.join().close()).open()));
    connect(sender.get()).send(PAYLOAD);
    authorizing.get().awaitClose();

    CompletableFuture<Receiver> receiver = new CompletableFuture<>();
    receiver.complete(startConsuming(buildReceiver().onEvent(event -> {
      if (event.kind() == EventKind.DISCONNECTED) {
        receiver.join().close();
      }
    })));
    sender.get().awaitClose();
    receiver.get().awaitClose();
  }

  @Test
  void anInterruptEndsEveryWaitAndSendsNothing() throws Exception {
    Sender sender = openSender();
    Connection connection = connect(sender);
    int count = fillBuffer(connection, LARGE_PAYLOAD);
    Receiver receiver = closeLater(Receiver.builder(loadCredentials("agg2")).receiptsInMemory()
        .listen("127.0.0.1:0").open());
    List<Task<?>> tasks = List.of(
        startTask(receiver::receiveBatch),
        startTask(() -> connection.send(LARGE_PAYLOAD)).waitUntilBlocked(),
        startTask(() -> connection.deliver(LARGE_PAYLOAD, SendOptions.DEFAULT)).waitUntilBlocked(),
        startTask(() -> {
          connection.flush();
          return null;
        }).waitUntilBlocked());
    for (Task<?> task : tasks) {
      task.thread().interrupt();
      assertInstanceOf(InterruptedException.class, task.getFailure());
    }

    Thread.currentThread().interrupt();
    assertFails(ErrorCode.TIMEOUT, () -> sender.close(Duration.ofDays(1)));
    assertTrue(Thread.interrupted());
    assertEquals(count, completions.size());
  }

  @Test
  void anInterruptedDurableSendIsSentOnlyIfItReturns() throws Exception {
    startConsuming(buildReceiver());
    Sender sender = closeLater(buildDurableSender().open());
    Connection connection = connect(sender);
    Task<List<MessageId>> task = startTask(() -> {
      List<MessageId> ids = new ArrayList<>();
      while (ids.size() < 100) {
        try {
          ids.add(connection.send(PAYLOAD));
        } catch (InterruptedException interruption) {
          assertFalse(ids.contains(null));
        }
      }
      return ids;
    });
    while (!task.future().isDone()) {
      task.thread().interrupt();
      Thread.sleep(1);
    }
    sender.flush();
    assertEquals(task.future().get(), completions.stream().map(Completion::id).toList());
  }

  private static void limitFileSize(String limit) throws Exception {
    assertEquals(0, new ProcessBuilder("prlimit", "--pid=" + ProcessHandle.current().pid(),
        "--fsize=" + limit + ":").start().waitFor());
  }

  @Test
  void anInterruptOrATimeoutEndsTheWaitForAFailedDisk() throws Exception {
    Sender sender = closeLater(buildDurableSender().open());
    Connection connection = connect(sender);
    connection.send(PAYLOAD, SendOptions.ofTag(1));
    limitFileSize("0");
    try {
      Task<?> task = startTask(() -> connection.send(PAYLOAD, SendOptions.ofTag(2)));
      task.waitUntilBlocked().thread().interrupt();
      assertInstanceOf(InterruptedException.class, task.getFailure());
      assertFails(ErrorCode.TIMEOUT,
          () -> connection.send(PAYLOAD, SendOptions.ofTag(3), Duration.ZERO));
    } finally {
      limitFileSize("unlimited");
    }
    connection.send(PAYLOAD, SendOptions.ofTag(4));
    startConsuming(buildReceiver());
    sender.flush();
    assertEquals(List.of(1L, 4L), completions.stream().map(Completion::tag).toList());
  }

  @Test
  void theHandlerGetsTheOutcomeOfACancelledFuture() throws Exception {
    Connection connection = connect(openSender());
    assertTrue(connection.deliver(PAYLOAD, SendOptions.ofTag(1)).cancel(true));
    connection.deliver(PAYLOAD, SendOptions.ofTag(2)).thenRun(() -> {
      throw new OutOfMemoryError("injected");
    });
    connection.send(PAYLOAD, SendOptions.ofTag(3));
    startConsuming(buildReceiver());
    connection.flush();
    assertEquals(List.of(1L, 2L, 3L), completions.stream().map(Completion::tag).toList());
  }

  @Test
  void anOutcomeComesAgainUntilItsHandlerReturns() throws Exception {
    startConsuming(buildReceiver());
    BlockingQueue<Long> tags = new LinkedBlockingQueue<>();
    Sender first = closeLater(buildDurableSender().onCompletion(completion -> {
      tags.add(completion.tag());
      if (completion.tag() == 1) {
        Thread.currentThread().interrupt();
        throw new LinkageError("injected");
      }
      Thread.sleep(1);
    }).open());
    Connection connection = connect(first);
    connection.send(PAYLOAD, SendOptions.ofTag(1));
    connection.send(PAYLOAD, SendOptions.ofTag(2));
    first.flush();
    waitUntil(() -> Collections.frequency(tags, 1L) >= 2);
    assertInstanceOf(LinkageError.class,
        assertFails(ErrorCode.CLOSED, first::close).getCause().getCause());
    assertEquals(1, Collections.frequency(tags, 2L));

    try (Sender second = buildDurableSender().onCompletions(completions::addAll).open()) {
      connect(second);
    }
    assertEquals(List.of(1L), completions.stream().map(Completion::tag).toList());
  }

  @Test
  void aCallbackCannotWaitForItsOwnThread() throws Exception {
    Connection connection = connect(openSender());
    Future<Void> checks = connection.deliver(PAYLOAD, SendOptions.DEFAULT).thenRun(() -> {
      assertThrows(IllegalStateException.class,
          () -> connection.deliver(PAYLOAD, SendOptions.DEFAULT).thenRun(() -> {}).join());
      fillBuffer(connection, LARGE_PAYLOAD);
      assertFails(ErrorCode.WOULD_BLOCK, () -> {
        while (true) {
          connection.send(LARGE_PAYLOAD);
        }
      });
    });
    startConsuming(buildReceiver());
    // A thread that waits for a future may run its dependent actions.
    waitUntil(checks::isDone);
    checks.get();
  }

  @Test
  void aCollectedDeliveryComesAgain() throws Exception {
    Receiver receiver = openReceiver();
    connect(buildSender().outboxInMemory().onCompletion(completions::add).open()).send(PAYLOAD);
    assertFalse(receive(receiver).message().redelivered());
    // The test has no reference to the sender or its credentials either.
    waitUntil(() -> {
      System.gc();
      receiver.receive(Duration.ZERO).ifPresent(Delivery::consume);
      return !completions.isEmpty();
    });
    assertEquals(Outcome.DELIVERED, take(completions).outcome());
  }

  @Test
  void aDeliveryOutlivesItsReceiver() throws Exception {
    Receiver receiver = openReceiver();
    connect(openSender()).send(PAYLOAD);
    Delivery delivery = receive(receiver);
    assertFails(ErrorCode.TIMEOUT, () -> receiver.close(Duration.ZERO));
    assertFails(ErrorCode.CLOSED, receiver::receiveBatch);
    assertFalse(delivery.isExpired());
    delivery.consume();
    assertArrayEquals(PAYLOAD, receive(openReceiver()).message().payload());
  }
}
