package org.pullwire;

/** The options of {@link Sender#connect(ConnectOptions)}. Each method returns this object. */
public final class ConnectOptions {
  final Options options;

  /**
   * Describes the primary receiver.
   *
   * @param name the name in its certificate, and the connection's name in the outbox
   * @param addresses each is "host:port" or "[ipv6]:port"
   */
  public ConnectOptions(String name, String... addresses) {
    options = describeReceiver(name, addresses);
  }

  /** Adds a receiver that shares the primary's receipt store, and takes over when that fails. */
  public ConnectOptions standby(String name, String... addresses) {
    options.append("standbys", describeReceiver(name, addresses));
    return this;
  }

  /** Bounds the bytes of messages without an acknowledged outcome. The default is 16 MiB. */
  public ConnectOptions sendBuffer(long byteCount) {
    options.put("send_buffer", byteCount);
    return this;
  }

  /** With true, it only checks that the receiver would accept the connection. */
  public ConnectOptions diagnostic(boolean value) {
    options.put("diagnostic", value);
    return this;
  }

  static Options describeReceiver(String name, String... addresses) {
    return new Options().put("name", name).appendAll("addresses", addresses);
  }
}
