package org.pullwire;

/** The options of {@link Sender#connectGroup}. Each method returns this object. */
public final class GroupOptions {
  final Options options = new Options();

  /** The name tells the outbox which of its connections belong together. */
  public GroupOptions(String name) {
    options.put("name", name);
  }

  /** Adds a member, by the name in its certificate. With lanes, it is a seed. */
  public GroupOptions member(String name, String... addresses) {
    options.append("members", ConnectOptions.describeReceiver(name, addresses));
    return this;
  }

  /** From 1 to 32 enables lanes. The default, 0, makes one connection for each member. */
  public GroupOptions laneCount(int count) {
    options.put("lane_count", count);
    return this;
  }

  /** Applies to each connection; see {@link ConnectOptions#sendBuffer}. */
  public GroupOptions sendBuffer(long byteCount) {
    options.put("send_buffer", byteCount);
    return this;
  }
}
