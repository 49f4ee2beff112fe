package org.pullwire;

import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import javax.sql.DataSource;

/**
 * The operator's view of a PostgreSQL receipt store: the members of its groups, and its senders.
 * Each method is thread-safe, blocks on the database, and may run while receivers use the store.
 */
public final class Fleet implements AutoCloseable {
  private final Handle handle;
  private final Cleaner.Cleanable cleanable;

  private Fleet(Handle store) {
    handle = store;
    cleanable = Threads.CLEANER.register(this, () -> Native.freeReceiptStore(store.retire()));
  }

  /** Opens the store, and keeps connections of {@code dataSource} until the close. */
  public static Fleet open(DataSource dataSource) {
    return new Fleet(new Handle("fleet", JdbcDriver.openReceiptStore(dataSource)));
  }

  /** Returns the members of all groups, ascending by group name and member name. */
  public List<MemberStatus> listMembers() {
    return RecordDecoder.decodeSequence(MemberStatus.class, callStore(Native::listMembers));
  }

  /** Adds a member, or sets the weight of a listed one and, if any are given, its addresses. */
  public void addMember(String groupName, String memberName, int weight, String... addresses) {
    Options.checkCount(weight, "weight");
    byte[] member = ConnectOptions.describeReceiver(memberName, addresses).encode();
    runOnStore(store -> Native.addMember(store, encodeName(groupName), member, weight));
  }

  /** Sets a member's weight to 0, so that its lanes move to the others. */
  public void drainMember(String groupName, String memberName) {
    runOnStore(store -> Native.drainMember(store, encodeName(groupName), encodeName(memberName)));
  }

  /** Removes a member. With {@code joinGroup}, it joins again at its next start. */
  public void removeMember(String groupName, String memberName) {
    runOnStore(store -> Native.removeMember(store, encodeName(groupName), encodeName(memberName)));
  }

  /** Returns every outbox that has reported, descending by its lag. */
  public List<GatewayStatus> listGateways() {
    return RecordDecoder.decodeSequence(GatewayStatus.class, callStore(Native::listGateways));
  }

  /** Deletes a sender's reports, but not its receipts. Returns the number of its outboxes. */
  public long forgetGateway(String senderName) {
    return callStore(store -> Native.forgetGateway(store, encodeName(senderName), null));
  }

  /** Does that for one outbox. */
  public long forgetGateway(String senderName, String outboxName) {
    return callStore(
        store -> Native.forgetGateway(store, encodeName(senderName), encodeName(outboxName)));
  }

  /** Waits for the running calls, and closes the connections. */
  @Override
  public void close() {
    cleanable.clean();
  }

  private static byte[] encodeName(String name) {
    return Utf8.encode(name, "a name");
  }

  private <T> T callStore(LongFunction<T> function) {
    try {
      return handle.call(function);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  private void runOnStore(LongConsumer action) {
    callStore(store -> {
      action.accept(store);
      return null;
    });
  }
}
