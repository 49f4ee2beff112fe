import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Scanner;
import org.pullwire.*;

/**
 * Sends each line "ACCOUNT TEXT". Arguments: CREDENTIALS OUTBOX NAME=ADDRESS...
 * It exits with 0 only if it has sent every line, each was delivered, and no loss was reported.
 */
public class Gateway {
  private static volatile int exitStatus;

  public static void main(String[] arguments) throws InterruptedException {
    GroupOptions options = new GroupOptions("ledger").laneCount(8);
    for (int index = 2; index < arguments.length; index++) {
      String[] member = arguments[index].split("=", 2);
      options.member(member[0], member[1]);
    }
    try (Sender sender = Sender.builder(Credentials.loadDirectory(Path.of(arguments[0])))
        .outboxDirectory(Path.of(arguments[1]))
        .onCompletion(Gateway::printOutcome).onEvent(Gateway::printReport).open()) {
      sendLines(sender.connectGroup(options));
      sender.flush();
    }
    System.exit(exitStatus);
  }

  private static void sendLines(Group group) throws InterruptedException {
    Scanner input = new Scanner(System.in, StandardCharsets.ISO_8859_1).useDelimiter("(?<=\n)");
    long tag = 1;
    try {
      for (; input.hasNext(); tag++) {
        String line = input.next();
        if (!line.endsWith("\n")) {
          throw new IllegalArgumentException("it does not end with a newline");
        }
        // After a restart, the outbox has the first lines.
        if (tag > group.getLastStoredTag().orElse(0)) {
          byte[] payload = line.replace("\n", "").getBytes(StandardCharsets.ISO_8859_1);
          long account = Long.parseLong(line.split("\\s", 2)[0]);
          group.send(payload, SendOptions.ofTag(tag).withKey(account));
        }
      }
      if (input.ioException() != null) {
        throw input.ioException();
      }
    } catch (IOException | IllegalArgumentException | PullwireException error) {
      exitStatus = 1;
      System.err.println("line " + tag + " was not sent: " + error.getMessage());
    }
  }

  private static void printOutcome(Completion completion) {
    if (completion.outcome() != Outcome.DELIVERED) {
      exitStatus = 1;
    }
    String outcome = completion.outcome().name().toLowerCase(Locale.ROOT);
    printLine(System.out, completion.tag() + " " + outcome);
  }

  private static void printReport(Event event) {
    if (event.kind().isReport()) {
      exitStatus = 1;
      printLine(System.err, event.toString());
    }
  }

  /** If this throws, the outcome or the report stays in the outbox and comes again. */
  private static void printLine(PrintStream output, String line) {
    output.println(line);
    if (output.checkError()) {
      throw new IllegalStateException("cannot write the line: " + line);
    }
  }
}
