// Sends each line of standard input, tagged with its number. After a crash, run it on the same input.
// java -cp /usr/share/java/jna.jar Gateway.java CERTIFICATE KEY AUTHORITY OUTBOX NAME ADDRESS
import com.sun.jna.Callback;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Pointer;
import com.sun.jna.StringArray;
import com.sun.jna.Structure;
import com.sun.jna.Structure.FieldOrder;
import com.sun.jna.ptr.PointerByReference;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;

// Each structure declares a prefix of its C fields. A C bool is a byte: JNA's boolean has 4 bytes.
public class Gateway {
  @FieldOrder({"structSize", "credentials", "uplinks", "uplinkCount", "outboxDirectory"})
  public static class SenderOptions extends Structure {
    public long structSize, uplinkCount;
    public Pointer credentials, uplinks;
    public String outboxDirectory;
  }

  @FieldOrder({"structSize", "name", "addresses", "addressCount"})
  public static class ConnectOptions extends Structure {
    public long structSize, addressCount;
    public String name;
    public Pointer addresses;
  }

  @FieldOrder({"structSize", "tag"})
  public static class SendOptions extends Structure {
    public long structSize, tag;
  }

  @FieldOrder({"pendingTags", "pendingTagCount", "hasLastStoredTag", "lastStoredTag"})
  public static class RecoveredState extends Structure {
    public Pointer pendingTags;
    public long pendingTagCount, lastStoredTag;
    public byte hasLastStoredTag;
  }

  @FieldOrder({"streamId", "sequence", "tag", "outcome"})
  public static class Completion extends Structure {
    public byte[] streamId = new byte[16];
    public long sequence, tag;
    public int outcome;

    public Completion(Pointer pointer) {
      super(pointer);
      read();
    }
  }

  @FieldOrder({"kind", "peerName", "errorCode", "errorMessage"})
  public static class Event extends Structure {
    public int kind, errorCode;
    public String peerName, errorMessage;

    public Event(Pointer pointer) {
      super(pointer);
      read();
    }
  }

  public interface EventCallback extends Callback {
    void invoke(Pointer context, Pointer event);
  }

  // A Structure parameter would be written back after the callback has freed it.
  public interface CompletionCallback extends Callback {
    void invoke(Pointer context, Pointer completion);
  }

  static final long NO_TIMEOUT = -1;
  static final int WOULD_BLOCK = 2;
  static final int MAX_MESSAGE_SIZE = 4 << 20; // The library's default.
  static final NativeLibrary LIBRARY = NativeLibrary.getInstance("pullwire");

  static volatile boolean isClosed, hasFailed;

  static int callFunction(String name, Object... arguments) {
    return LIBRARY.getFunction("pullwire_" + name).invokeInt(arguments);
  }

  static String getString(String name, Object... arguments) {
    return LIBRARY.getFunction("pullwire_" + name).invokeString(arguments, false);
  }

  // An exception would end only its own thread, and JNA discards one from a callback.
  static void exitWithError(String message) {
    System.err.println(message);
    System.exit(1);
  }

  static void checkStatus(int status) {
    if (status != 0) {
      exitWithError(getString("get_last_error"));
    }
  }

  static final CompletionCallback PRINT_OUTCOME = (context, pointer) -> {
    var completion = new Completion(pointer);
    String outcome = getString("get_outcome_name", completion.outcome);
    // Print first: an outcome that is not acknowledged comes again in the next run.
    System.out.print("line " + completion.tag + ": " + outcome + "\n");
    if (System.out.checkError()) {
      exitWithError("cannot write to standard output");
    }
    if (!outcome.equals("delivered")) {
      hasFailed = true;
    }
    checkStatus(callFunction("completion_acknowledge", pointer));
  };

  static final EventCallback PRINT_EVENT = (context, pointer) -> {
    var event = new Event(pointer);
    String kind = getString("get_event_name", event.kind);
    if (!kind.equals("stored") && !kind.equals("writable")) {
      System.err.println(kind + " " + event.errorMessage);
    }
    if (kind.equals("storage_damaged") || kind.equals("receipts_lost")) {
      hasFailed = true;
    }
  };

  /** Runs beside the input loop, because unacknowledged outcomes fill the send buffer. */
  static void printOutcomes(Pointer sender) {
    for (boolean isLastPoll = false; !isLastPoll; ) {
      isLastPoll = isClosed;
      checkStatus(callFunction("sender_poll_completions", sender, NO_TIMEOUT, PRINT_OUTCOME, null));
      checkStatus(callFunction("sender_poll_events", sender, PRINT_EVENT, null));
    }
  }

  /** Returns the next line's bytes without its LF or CRLF, or null at the end of the input. */
  static byte[] readLine() throws IOException {
    var line = new ByteArrayOutputStream();
    for (int value; (value = System.in.read()) != '\n'; line.write(value)) {
      if (value < 0 && line.size() == 0) {
        return null;
      } else if (value < 0) {
        // It may have been truncated by its producer's crash.
        throw new IOException("it does not end with a newline");
      } else if (line.size() >= MAX_MESSAGE_SIZE + (value == '\r' ? 1 : 0)) {
        throw new IOException("it exceeds max_message_size");
      }
    }
    byte[] bytes = line.toByteArray();
    int size = bytes.length;
    return size > 0 && bytes[size - 1] == '\r' ? Arrays.copyOf(bytes, size - 1) : bytes;
  }

  static void sendLines(Pointer connection, RecoveredState recovered, SendOptions message)
      throws IOException {
    for (byte[] payload; (payload = readLine()) != null; ) {
      if (++message.tag <= recovered.lastStoredTag && recovered.hasLastStoredTag != 0) {
        continue;
      }
      long size = payload.length;
      int status = callFunction("connection_try_send", connection, payload, size, message, null);
      if (status == WOULD_BLOCK) {
        status = callFunction("connection_send", connection, payload, size, message, NO_TIMEOUT, null);
      }
      checkStatus(status);
    }
  }

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 6) {
      throw new IllegalArgumentException("expected CERTIFICATE KEY AUTHORITY OUTBOX NAME ADDRESS");
    }
    var handle = new PointerByReference();
    checkStatus(callFunction(
        "credentials_load_files", arguments[0], arguments[1], arguments[2], null, handle));
    var options = new SenderOptions();
    options.structSize = options.size();
    options.credentials = handle.getValue();
    options.outboxDirectory = arguments[3];
    checkStatus(callFunction("sender_open", options, handle));
    Pointer sender = handle.getValue();

    var target = new ConnectOptions();
    target.structSize = target.size();
    target.name = arguments[4];
    target.addresses = new StringArray(new String[] {arguments[5]});
    target.addressCount = 1;
    checkStatus(callFunction("sender_connect", sender, target, handle));
    Pointer connection = handle.getValue();
    var recovered = (RecoveredState) LIBRARY.getFunction("pullwire_connection_get_recovered_state")
        .invoke(RecoveredState.class, new Object[] {connection});
    if (recovered == null) {
      exitWithError(getString("get_last_error"));
    }
    var poller = new Thread(() -> printOutcomes(sender));
    poller.setDaemon(true);
    poller.start();

    var message = new SendOptions();
    message.structSize = message.size();
    try {
      sendLines(connection, recovered, message);
    } catch (IOException error) {
      System.err.println("line " + (message.tag + 1) + " was not sent: " + error.getMessage());
      hasFailed = true;
    }
    int status = callFunction("sender_close", sender, NO_TIMEOUT);
    isClosed = true;
    poller.join();
    checkStatus(status);
    LIBRARY.getFunction("pullwire_sender_free").invokeVoid(new Object[] {sender});
    System.exit(hasFailed ? 1 : 0);
  }
}
