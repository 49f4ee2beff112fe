package org.pullwire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Opens endpoints on loopback, and closes them after each test. */
@Timeout(120)
abstract class EndpointCase {
  /** Bounds a wait that only a bug would exhaust. */
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  /** Only this process uses it, so nobody listens there unless the test does. */
  static final String PRIVATE_ADDRESS = System.getProperty("test.address");
  static final byte[] PAYLOAD = {0, -1, 2};

  @TempDir
  Path directory;
  final BlockingQueue<Completion> completions = new LinkedBlockingQueue<>();
  private final List<Endpoint> endpoints = new CopyOnWriteArrayList<>();

  @AfterEach
  void closeEndpoints() {
    endpoints.forEach(EndpointCase::closeAtOnce);
  }

  static void closeAtOnce(Endpoint endpoint) {
    try {
      endpoint.close(Duration.ZERO);
    } catch (PullwireException error) {
      assertEquals(ErrorCode.TIMEOUT, error.code());
    }
  }

  <T extends Endpoint> T closeLater(T endpoint) {
    endpoints.add(endpoint);
    return endpoint;
  }

  static Credentials loadCredentials(String name) {
    return Credentials.loadDirectory(Path.of(System.getProperty("test.credentials"), name));
  }

  Sender.Builder buildSender() {
    return Sender.builder(loadCredentials("gateway")).onCompletion(completions::add);
  }

  Sender.Builder buildDurableSender() {
    return buildSender().outboxDirectory(directory.resolve("outbox"));
  }

  Sender openSender() {
    return closeLater(buildSender().outboxInMemory().open());
  }

  static Receiver.Builder buildReceiver() {
    return Receiver.builder(loadCredentials("agg1")).receiptsInMemory().listen(PRIVATE_ADDRESS);
  }

  Receiver openReceiver() {
    return closeLater(buildReceiver().open());
  }

  static Connection connect(Sender sender) {
    return sender.connect("agg1", PRIVATE_ADDRESS);
  }

  /** Opens a receiver whose thread consumes each message. */
  Receiver startConsuming(Receiver.Builder builder) {
    Receiver receiver = closeLater(builder.open());
    startTask(() -> {
      while (true) {
        receiver.receiveBatch().consumeAll();
      }
    });
    return receiver;
  }

  static Delivery receive(Receiver receiver) throws InterruptedException {
    return receiver.receive(TIMEOUT).orElseThrow();
  }

  static <T> T take(BlockingQueue<T> queue) throws InterruptedException {
    return Objects.requireNonNull(queue.poll(TIMEOUT.toSeconds(), TimeUnit.SECONDS), "timed out");
  }

  static Event takeEvent(BlockingQueue<Event> events, EventKind kind) throws InterruptedException {
    Event event = take(events);
    return event.kind() == kind ? event : takeEvent(events, kind);
  }

  static void waitUntil(Callable<Boolean> condition) throws Exception {
    Deadline deadline = new Deadline(TIMEOUT);
    while (!condition.call()) {
      assertFalse(deadline.hasPassed(), "the condition was not met");
      Thread.sleep(5);
    }
  }

  static PullwireException assertFails(ErrorCode code, Executable call) {
    PullwireException error = assertThrows(PullwireException.class, call);
    assertEquals(code, error.code(), error.getMessage());
    return error;
  }

  /** Sends until the buffer is full, and returns the message count. */
  static int fillBuffer(Destination destination, byte[] payload) {
    int count = 0;
    while (destination.trySend(payload, SendOptions.ofTag(count)).isPresent()) {
      count++;
    }
    return count;
  }

  static Process startJvm(Class<?> mainClass, List<String> options, String... arguments)
      throws IOException {
    List<String> command = new ArrayList<>(List.of("java", "-cp",
        System.getProperty("java.class.path"), "-Dtest.address=" + PRIVATE_ADDRESS,
        "-Dtest.credentials=" + System.getProperty("test.credentials")));
    command.addAll(options);
    command.add(mainClass.getName());
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  static <T> Task<T> startTask(Callable<T> action) {
    FutureTask<T> future = new FutureTask<>(action);
    Thread thread = Threads.createFactory("test").newThread(future);
    thread.start();
    return new Task<>(thread, future);
  }

  record Task<T>(Thread thread, Future<T> future) {
    Task<T> waitUntilBlocked() throws Exception {
      waitUntil(() -> thread.getState() == Thread.State.TIMED_WAITING);
      return this;
    }

    Throwable getFailure() {
      return assertThrows(ExecutionException.class, future::get).getCause();
    }
  }
}
