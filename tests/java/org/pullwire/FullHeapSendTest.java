package org.pullwire;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** A JVM that sends with a little more free heap each time. */
class FullHeapSendTest extends EndpointCase {
  private static final int MESSAGE_COUNT = 36;
  private static final int WARM_UP_COUNT = 3;

  private record Link(Link next) {}

  private static Link ballast;
  /** Fewer links make each garbage collection shorter. */
  private static byte[][] blocks;

  private static Object sendMessage(Connection connection, SendOptions options) throws Exception {
    if (options.tag() % 3 == 0) {
      return connection.send(PAYLOAD, options);
    }
    return options.tag() % 3 == 1
        ? connection.deliver(PAYLOAD, options) : connection.trySend(PAYLOAD, options);
  }

  private static void fillHeap(int freeLinkCount) {
    try {
      while (true) {
        ballast = new Link(ballast);
      }
    } catch (OutOfMemoryError error) {
      for (int index = 0; index < freeLinkCount; index++) {
        ballast = ballast.next();
      }
    }
  }

  /** The argument is the outbox directory. */
  public static void main(String[] arguments) throws Exception {
    Map<Long, MessageId> completedIds = new ConcurrentHashMap<>();
    Object[] results = new Object[MESSAGE_COUNT];
    SendOptions[] options = new SendOptions[MESSAGE_COUNT];
    Arrays.setAll(options, SendOptions::ofTag);
    try (Sender sender = Sender.builder(loadCredentials("gateway"))
        .outboxDirectory(Path.of(arguments[0]))
        .onCompletion(completion -> completedIds.put(completion.tag(), completion.id())).open()) {
      Connection connection = connect(sender);
      // A class whose initialization has failed stays unusable.
      assertFails(ErrorCode.INVALID_ARGUMENT, () -> sender.connect(""));
      for (int tag = 0; tag < WARM_UP_COUNT; tag++) {
        results[tag] = sendMessage(connection, options[tag]);
      }
      sender.flush(TIMEOUT);
      blocks = new byte[160][64 << 10];
      for (int tag = WARM_UP_COUNT; tag < MESSAGE_COUNT; tag++) {
        fillHeap(2 * (tag - WARM_UP_COUNT));
        try {
          results[tag] = sendMessage(connection, options[tag]);
        } catch (OutOfMemoryError | PullwireException error) {
          results[tag] = null;
        }
      }
      ballast = null;
      blocks = null;
      sender.flush(TIMEOUT);
      assertTrue(Arrays.asList(results).contains(null), "no send has failed");
      for (int tag = 0; tag < MESSAGE_COUNT; tag++) {
        assertEquals(completedIds.get((long) tag), getMessageId(results[tag]), "tag " + tag);
      }
    }
  }

  private static Object getMessageId(Object result) {
    if (result instanceof CompletableFuture<?> future) {
      return ((Completion) future.getNow(null)).id();
    }
    return result instanceof Optional<?> id ? id.orElseThrow() : result;
  }

  @Test
  void aSendThatThrowsHasSentNothingAndTheSenderStillCloses() throws Exception {
    startConsuming(buildReceiver());
    Process process = startJvm(FullHeapSendTest.class, List.of("-Xmx16m", "-XX:+UseSerialGC"),
        directory.resolve("outbox").toString());
    try {
      assertEquals(0, process.waitFor());
    } finally {
      process.destroyForcibly();
    }
  }
}
