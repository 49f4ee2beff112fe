package org.pullwire;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A JVM that exits while its endpoints are busy. */
class ExitTest extends EndpointCase {
  private static final int MESSAGE_COUNT = 2000;

  /** Takes the outbox and the way to exit. Prints the tag of each outcome. */
  public static void main(String[] arguments) throws Exception {
    String mode = arguments[1];
    Receiver receiver = buildReceiver().authorize(name -> true).onEvent(event -> {}).open();
    CountDownLatch started = new CountDownLatch(1);
    Sender sender = Sender.builder(loadCredentials("gateway"))
        .outboxDirectory(Path.of(arguments[0])).onCompletion(completion -> {
          if (mode.equals("callback") && completion.tag() == 100) {
            System.exit(0);
          }
          System.out.println(completion.tag());
          started.countDown();
        }).open();
    if (mode.equals("callback")) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> closeAtOnce(sender)));
    }
    Connection connection = connect(sender);
    for (int tag = 1; tag < MESSAGE_COUNT; tag++) {
      connection.deliver(PAYLOAD, SendOptions.ofTag(tag));
    }
    connection.send(PAYLOAD, SendOptions.ofTag(MESSAGE_COUNT));
    startTask(() -> {
      while (true) {
        receiver.receiveBatch(TIMEOUT, 1).consumeAll();
      }
    });
    started.await();
    switch (mode) {
      case "exit" -> System.exit(0);
      case "callback" -> Thread.currentThread().join();
      default -> { }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"return", "exit", "callback"})
  void theNextStartGetsTheRemainingOutcomes(String mode) throws Exception {
    Process process =
        startJvm(ExitTest.class, List.of(), directory.resolve("outbox").toString(), mode);
    Set<Long> tags = process.inputReader().lines().map(Long::valueOf).collect(Collectors.toSet());
    assertEquals(0, process.waitFor());

    startConsuming(buildReceiver());
    try (Sender sender = buildDurableSender().open()) {
      connect(sender).flush();
    }
    completions.forEach(completion -> tags.add(completion.tag()));
    assertEquals(
        LongStream.rangeClosed(1, MESSAGE_COUNT).boxed().collect(Collectors.toSet()), tags);
  }
}
