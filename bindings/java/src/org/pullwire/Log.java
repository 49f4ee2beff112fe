package org.pullwire;

import java.lang.System.Logger;
import java.lang.System.Logger.Level;
import java.util.List;

/** Writes to the {@link System.Logger} "org.pullwire". */
final class Log {
  private static final Logger LOGGER = System.getLogger("org.pullwire");
  private static final List<Level> LEVELS =
      List.of(Level.DEBUG, Level.INFO, Level.WARNING, Level.ERROR);

  private Log() {}

  /** Starts the thread that writes the native library's lines. */
  static void startForwarding() {
    Threads.startDaemon("pullwire-log",
        () -> Threads.repeatUntil(() -> false, "cannot forward the log", () -> {
          Native.waitForLogLine();
          writeQueuedLines();
        }));
  }

  /** When this returns, the lines from before the call are written. */
  static synchronized void writeQueuedLines() {
    try {
      for (byte[] line = Native.takeLogLine(); line.length > 0; line = Native.takeLogLine()) {
        LOGGER.log(LEVELS.get(line[0]), Utf8.decode(line).substring(1));
      }
    } catch (Throwable failure) {
      writeFailure("cannot write a log line", failure);
    }
  }

  /** Never throws, so that a broken logger cannot end a thread that delivers outcomes. */
  static void writeFailure(String text, Throwable failure) {
    try {
      LOGGER.log(Level.WARNING, text, failure);
    } catch (Throwable loggerFailure) {
      try {
        System.err.println(text);
      } catch (Throwable printFailure) {
        // The heap is exhausted.
        return;
      }
    }
  }
}
