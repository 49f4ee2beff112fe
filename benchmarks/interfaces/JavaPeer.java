import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.pullwire.*;

/** The Java end of compare_interfaces.py, which describes the arguments. */
public class JavaPeer {
  public static void main(String[] arguments) throws Exception {
    Credentials credentials =
        Credentials.loadFiles(Path.of(arguments[0]), Path.of(arguments[1]), Path.of(arguments[2]));
    if (arguments.length == 4) {
      runReceiver(credentials, Integer.parseInt(arguments[3]));
    }
    AtomicLong deliveredCount = new AtomicLong();
    Sender sender = Sender.builder(credentials).outboxInMemory()
        .compression(Compression.values()[Integer.parseInt(arguments[6])])
        .onCompletion(completion ->
            deliveredCount.addAndGet(completion.outcome() == Outcome.DELIVERED ? 1 : 0))
        .open();
    Connection connection = sender.connect("receiver", arguments[4]);
    byte[] payload = System.in.readAllBytes();
    long endTime = System.nanoTime() + Long.parseLong(arguments[5]) * 1_000_000_000;
    while (System.nanoTime() - endTime < 0) {
      connection.send(payload);
    }
    System.out.println(deliveredCount);
  }

  private static void runReceiver(Credentials credentials, int size) throws InterruptedException {
    Receiver receiver = Receiver.builder(credentials).listen("127.0.0.1:0").receiptsInMemory()
        .linkRate(100 * 125_000_000L).ioThreads(1).open();
    System.out.println(receiver.getAddresses().get(0));
    while (true) {
      try (DeliveryBatch batch = receiver.receiveBatch()) {
        for (Delivery delivery : batch) {
          byte[] payload = delivery.message().payload();
          if (payload.length != size || payload[size - 1] != 'x') {
            throw new IllegalStateException("unexpected payload");
          }
        }
        batch.consumeAll();
      }
    }
  }
}
