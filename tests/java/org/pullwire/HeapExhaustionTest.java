package org.pullwire;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** A JVM whose heap is full while its sender gets outcomes and an event. */
class HeapExhaustionTest extends EndpointCase {
  private static final int MESSAGE_COUNT = 500;
  private static final int HEAP_IS_FULL = 1;

  private static Object[] allocations;

  /** Leaves no room for the smallest object. */
  private static void fillHeap() {
    for (int length = 1 << 16; length > 0;) {
      try {
        Object[] allocation = new Object[length];
        allocation[0] = allocations;
        allocations = allocation;
      } catch (OutOfMemoryError error) {
        length /= 2;
      }
    }
  }

  /** Keeps the heap full until its input has a byte. */
  public static void main(String[] arguments) throws Exception {
    FileInputStream input = new FileInputStream(FileDescriptor.in);
    FileOutputStream output = new FileOutputStream(FileDescriptor.out);
    Set<Long> tags = ConcurrentHashMap.newKeySet();
    // Adding to it allocates nothing. An event whose handler throws does not come again.
    Set<EventKind> kinds = Collections.synchronizedSet(EnumSet.noneOf(EventKind.class));
    try (Sender sender = Sender.builder(loadCredentials("gateway")).outboxInMemory()
        .onCompletion(completion -> tags.add(completion.tag()))
        .onEvent(event -> kinds.add(event.kind())).open()) {
      Connection connection = connect(sender);
      connection.deliver(PAYLOAD, SendOptions.ofTag(1)).get();
      waitUntil(() -> kinds.contains(EventKind.CONNECTED));
      // A class whose initialization has failed stays unusable.
      assertFails(ErrorCode.INVALID_ARGUMENT, () -> sender.connect(""));
      List<CompletableFuture<Completion>> futures = new ArrayList<>();
      for (int tag = 2; tag <= MESSAGE_COUNT; tag++) {
        futures.add(connection.deliver(PAYLOAD, SendOptions.ofTag(tag)));
      }
      // The first call of a method may allocate.
      output.write(input.read());
      fillHeap();
      output.write(HEAP_IS_FULL);
      input.read();
      allocations = null;

      waitUntil(() -> tags.size() == MESSAGE_COUNT && kinds.contains(EventKind.DISCONNECTED));
      sender.flush(TIMEOUT);
      futures.forEach(future -> assertEquals(Outcome.DELIVERED, future.getNow(null).outcome()));
    }
  }

  @Test
  void outcomesAndEventsComeOnceThereIsRoom() throws Exception {
    Receiver receiver = openReceiver();
    Process process = startJvm(HeapExhaustionTest.class, List.of("-Xmx16m", "-XX:+UseSerialGC"));
    try (var input = process.getOutputStream(); var output = process.getInputStream()) {
      receive(receiver).consume();
      input.write(0);
      input.flush();
      assertEquals(0, output.read());
      assertEquals(HEAP_IS_FULL, output.read());
      for (int tag = 2; tag <= MESSAGE_COUNT; tag++) {
        receive(receiver).consume();
      }
      receiver.close(TIMEOUT);
      input.write(0);
      input.flush();
      assertEquals(0, process.waitFor());
    } finally {
      process.destroyForcibly();
    }
  }
}
