package org.pullwire;

import java.nio.charset.StandardCharsets;
import java.util.AbstractList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;

/** The unmodifiable list of the messages that one transaction applies. */
public final class MessageBatch extends AbstractList<Message> implements RandomAccess {
  private final List<Message> messages;
  private final Map<Message, Integer> indexes = new IdentityHashMap<>();
  /** Zero once {@code apply} has returned. */
  private long transaction;

  MessageBatch(List<Message> messages, long transaction) {
    this.messages = messages;
    this.transaction = transaction;
  }

  @Override
  public Message get(int index) {
    return messages.get(index);
  }

  @Override
  public int size() {
    return messages.size();
  }

  /**
   * Refuses a message for good. The transaction is rolled back, and the other messages are applied
   * again. If there are any, this one comes once more alone, and only that rejection is final.
   */
  public synchronized void reject(Message message, int code, String reason) {
    checkActive();
    Native.rejectInTransaction(
        transaction, findIndex(message), code, reason.getBytes(StandardCharsets.UTF_8));
  }

  /** Gives the message a reply of up to 1,024 bytes, which commits with the transaction. */
  public synchronized void setReply(Message message, byte[] reply) {
    checkActive();
    Native.setReply(transaction, findIndex(message), Objects.requireNonNull(reply, "reply"));
  }

  private void checkActive() {
    if (transaction == 0) {
      throw new IllegalStateException("the batch is valid only during apply");
    }
  }

  synchronized void deactivate() {
    transaction = 0;
  }

  private int findIndex(Message message) {
    for (int index = indexes.size(); index < size(); index++) {
      indexes.put(get(index), index);
    }
    Integer index = indexes.get(Objects.requireNonNull(message, "message"));
    if (index == null) {
      throw new PullwireException(
          ErrorCode.INVALID_ARGUMENT, "the message " + message.id() + " is not of this batch");
    }
    return index;
  }
}
