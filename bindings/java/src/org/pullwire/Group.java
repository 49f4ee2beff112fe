package org.pullwire;

import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;

/**
 * Several receivers that share a receipt store, used as one. The ordered messages of one key keep
 * their order. A message without a key is unordered.
 */
public final class Group extends Destination {
  private final List<Connection> connections;
  private final OptionalLong lastStoredTag;
  private final OptionalLong lastHighPriorityTag;

  Group(Sender sender, long pointer) {
    super(sender, pointer);
    connections = LongStream.iterate(0, index -> index + 1)
        .map(index -> Native.getGroupConnection(pointer, index))
        .takeWhile(connection -> connection != 0)
        .mapToObj(connection -> new Connection(sender, connection)).toList();
    lastStoredTag = LongStream.of(Native.getLastStoredTag(pointer)).findAny();
    lastHighPriorityTag = LongStream.of(Native.getLastHighPriorityTag(pointer)).findAny();
  }

  /** Returns the lanes or the members' connections in their order, and then former ones. */
  public List<Connection> getConnections() {
    return connections;
  }

  /** Returns {@link RecoveredState#lastStoredTag} for the whole group. Continue after it. */
  public OptionalLong getLastStoredTag() {
    return lastStoredTag;
  }

  /** Like {@link #getLastStoredTag}, for the messages of high priority. */
  public OptionalLong getLastHighPriorityTag() {
    return lastHighPriorityTag;
  }

  /** Returns the index in {@link #getConnections} of the connection that takes {@code key}. */
  public int getMemberIndex(long key) {
    return sender.handle.call(ignored -> (int) Native.getMemberIndex(pointer, key));
  }

  @Override
  boolean sendNatively(
      byte[] payload, long tag, boolean hasKey, long key, byte[] rareOptions, MessageId id) {
    return Native.sendOnGroup(pointer, payload, tag, hasKey, key, rareOptions, id);
  }

  @Override
  long beginFlush() {
    return Native.beginGroupFlush(pointer);
  }

  @Override
  long getFirstConnectionPointer() {
    return connections.get(0).pointer;
  }

  @Override
  long getQueueIndex(SendOptions options) {
    return options.key().isPresent() ? getMemberIndex(options.key().getAsLong()) : -1;
  }
}
