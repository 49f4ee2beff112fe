import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Scanner;
import org.pullwire.*;

/** Sends each line "ACCOUNT TEXT". Arguments: CREDENTIALS OUTBOX NAME=ADDRESS... */
public class Gateway {
  public static void main(String[] arguments) throws InterruptedException {
    GroupOptions options = new GroupOptions("ledger").laneCount(8);
    for (int index = 2; index < arguments.length; index++) {
      String[] member = arguments[index].split("=", 2);
      options.member(member[0], member[1]);
    }
    try (Sender sender = Sender.builder(Credentials.loadDirectory(Path.of(arguments[0])))
        .outboxDirectory(Path.of(arguments[1])).onCompletion(Gateway::printOutcome).open()) {
      Group group = sender.connectGroup(options);
      Scanner input = new Scanner(System.in, StandardCharsets.ISO_8859_1).useDelimiter("(?<=\n)");
      for (long tag = 1; input.hasNext(); tag++) {
        String line = input.next();
        // After a restart, the outbox has the first lines. The last one may be incomplete.
        if (tag > group.getLastStoredTag().orElse(0) && line.endsWith("\n")) {
          byte[] payload = line.replace("\n", "").getBytes(StandardCharsets.ISO_8859_1);
          long account = Long.parseLong(line.split("\\s", 2)[0]);
          group.send(payload, SendOptions.ofTag(tag).withKey(account));
        }
      }
      sender.flush();
    }
  }

  /** If this throws, the outcome stays in the outbox and comes again. */
  private static void printOutcome(Completion completion) {
    String outcome = completion.outcome().name().toLowerCase(Locale.ROOT);
    System.out.println(completion.tag() + " " + outcome);
    if (System.out.checkError()) {
      throw new IllegalStateException("cannot write to the standard output");
    }
  }
}
