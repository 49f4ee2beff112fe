package org.pullwire;

import java.util.List;
import java.util.function.BiConsumer;

/** The calls that a receiver and a consumer have in common. */
public abstract class ReceivingEndpoint extends Endpoint {
  final EventDispatcher events;
  private final List<String> addresses;

  /** {@code receiver} is the native receiver, which a consumer owns. */
  ReceivingEndpoint(String description, ReceivingEndpointBuilder<?> builder, long receiver,
      long context, CallbackThread callbacks) {
    super(new Handle(description, receiver), context, callbacks);
    addresses = Utf8.decodeAll(index -> Native.getAddress(receiver, index));
    boolean isExplicit = builder.hasExplicitAcknowledgement;
    events = new EventDispatcher(callbacks, builder.eventHandler, report -> {
      if (!isExplicit && report.kind() == EventKind.OUTBOX_BEHIND) {
        acknowledgeOutboxBehind(report.peerName());
      }
    });
  }

  /** Returns the bound addresses, in the order of {@code listen}. */
  public final List<String> getAddresses() {
    return addresses;
  }

  /** Resumes a sender that waits because of RECEIPTS_LOST. */
  public final void acknowledgeLostReceipts(String senderName) {
    acknowledgeReport(EventKind.RECEIPTS_LOST, senderName, Native::acknowledgeLostReceipts);
  }

  /** Ends the repetition of OUTBOX_BEHIND; see {@link EndpointBuilder#explicitAcknowledgement}. */
  public final void acknowledgeOutboxBehind(String senderName) {
    acknowledgeReport(EventKind.OUTBOX_BEHIND, senderName, Native::acknowledgeOutboxBehind);
  }

  /** Ends the sender's sessions. It connects again, unless it is refused. */
  public final void disconnectSender(String senderName) {
    byte[] name = Utf8.encode(senderName, "senderName");
    handle.run(receiver -> Native.disconnectSender(receiver, name));
  }

  public final void setSenderPolicy(String senderName, SenderPolicy policy) {
    handle.run(receiver -> Native.setSenderPolicy(
        receiver, Utf8.encode(senderName, "senderName"), policy.toOptions().encode()));
  }

  /** With 0, the receiver measures the rate again. */
  public final void setLinkRate(long bytesPerSecond) {
    Options.checkCount(bytesPerSecond, "bytesPerSecond");
    handle.run(receiver -> Native.setLinkRate(receiver, bytesPerSecond));
  }

  public final void setMemoryBudget(long byteCount) {
    Options.checkCount(byteCount, "byteCount");
    handle.run(receiver -> Native.setMemoryBudget(receiver, byteCount));
  }

  /** Admits no message until {@link #resume}. The connections stay open. */
  public final void pause() {
    handle.run(Native::pauseReceiver);
  }

  public final void resume() {
    handle.run(Native::resumeReceiver);
  }

  @Override
  public final void setCredentials(Credentials credentials) {
    credentials.withPointer(
        pointer -> handle.run(receiver -> Native.setReceiverCredentials(receiver, pointer)));
  }

  public final ReceiverStatistics getStatistics(boolean includesConnections) {
    return RecordDecoder.decodeValue(ReceiverStatistics.class,
        handle.call(receiver -> Native.getReceiverStatistics(receiver, includesConnections)));
  }

  @Override
  public final String formatMetrics() {
    return Utf8.decode(handle.call(receiver -> Native.getReceiverMetrics(receiver, context)));
  }

  private void acknowledgeReport(
      EventKind kind, String senderName, BiConsumer<Long, byte[]> acknowledge) {
    byte[] name = Utf8.encode(senderName, "senderName");
    events.acknowledgeHandledReports(
        report -> report.kind() == kind && report.peerName().equals(senderName),
        () -> handle.run(receiver -> acknowledge.accept(receiver, name)));
  }
}
