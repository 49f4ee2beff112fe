package org.pullwire;

import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.LongFunction;

/**
 * The options of every endpoint. Sizes are in bytes, and a number that is 0 selects the default.
 * The values are checked when the endpoint opens.
 *
 * @param <B> the concrete builder, which each method returns
 */
public abstract class EndpointBuilder<B extends EndpointBuilder<B>> {
  final Options options = new Options();
  Handler<Event> eventHandler;
  boolean hasExplicitAcknowledgement;
  private final Credentials credentials;
  private byte[] keyLogPath;
  private long maxMetricPeers;

  EndpointBuilder(Credentials credentials) {
    this.credentials = Objects.requireNonNull(credentials, "credentials");
  }

  /**
   * Sets the handler for events. If it throws for a {@linkplain EventKind#isReport report}, it gets
   * that report again each second. Without a handler, events are only logged.
   */
  public B onEvent(Handler<Event> handler) {
    eventHandler = Objects.requireNonNull(handler, "handler");
    return self();
  }

  /**
   * With true, a rollback report comes again after each restart until the application acknowledges
   * it. By default, the return of the event handler does that.
   */
  public B explicitAcknowledgement(boolean value) {
    hasExplicitAcknowledgement = value;
    return self();
  }

  /** The default is 4 MiB, and the limit 1 GiB. */
  public B maxMessageSize(long byteCount) {
    options.put("max_message_size", byteCount);
    return self();
  }

  /** With true, no TCP path replaces one whose UDP is blocked. */
  public B udpOnly(boolean value) {
    options.put("udp_only", value);
    return self();
  }

  /** Records each message's outcome in files of {@code directory}. */
  public B auditDirectory(Path directory) {
    options.put("audit_directory", directory.toString());
    return self();
  }

  public B auditMaxSize(long byteCount) {
    options.put("audit_max_size", byteCount);
    return self();
  }

  /** Appends the TLS secrets to {@code file}, for Wireshark. */
  public B keyLogFile(Path file) {
    keyLogPath = Utf8.encode(file.toString(), "file");
    return self();
  }

  /** Bounds the peer names that get their own series in the metrics. The default is 1000. */
  public B maxMetricPeers(int count) {
    maxMetricPeers = Options.checkCount(count, "count");
    return self();
  }

  abstract B self();

  /** Completes {@code options}, and passes a new native context to {@code open}, which keeps it. */
  final <T> T openEndpoint(Upcalls upcalls, LongFunction<T> open) {
    long context = Native.createContext(upcalls, keyLogPath, maxMetricPeers);
    try {
      // EventDispatcher acknowledges a report only after the handler has returned.
      options.put("credentials", credentials.pointer).put("explicit_acknowledgement", true);
      return open.apply(context);
    } catch (PullwireException error) {
      Native.freeContext(context);
      throw error;
    } finally {
      Reference.reachabilityFence(credentials);
    }
  }
}
