package org.pullwire;

/**
 * The outcome of one message.
 *
 * @param reply what the receiving application has answered; empty unless DELIVERED
 * @param replyDropped whether the receipt store may have had a reply, and has dropped it
 * @param connectionIndex the {@link Connection#index} of the connection that sent the message
 */
public record Completion(
    MessageId id,
    long tag,
    Outcome outcome,
    int rejectionCode,
    String rejectionReason,
    byte[] reply,
    boolean replyDropped,
    Cancellation cancellation,
    int connectionIndex,
    Priority priority) {
  /** The rejection code of a message above the receiver's maximum size. */
  public static final int REJECTED_TOO_LARGE = -1;
  /** The rejection code of a message that has reached the receiver's maximum delivery count. */
  public static final int REJECTED_TOO_MANY_DELIVERIES = -2;
  /** The rejection code of a message with a mandatory header that the receiver does not know. */
  public static final int REJECTED_UNKNOWN_HEADER = -3;
  /** The rejection code of a compressed message that does not expand to its stated size. */
  public static final int REJECTED_MALFORMED = -4;
}
