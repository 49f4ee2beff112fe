package org.pullwire;

/** What an {@link Event} is about. */
public enum EventKind {
  CONNECTED,
  /** The sender reconnects by itself. */
  DISCONNECTED,
  /** The sender keeps trying. */
  CONNECT_FAILED,
  /** A message that was refused for lack of space now fits. */
  WRITABLE,
  /** No handler gets this kind; see {@link Sender#awaitStored}. */
  STORED,
  /** The write is retried until it succeeds. */
  STORAGE_FAILED,
  STORAGE_RECOVERED,
  /** The receipt store lacks the ranges, which it had confirmed. */
  RECEIPTS_LOST,
  /** The outbox is older than the receipts, or empty; see the settled tags. */
  OUTBOX_BEHIND,
  /** The message in the ranges keeps being released. */
  DELIVERY_FAILING,
  /** An outbox or a stored report is damaged. The ranges cannot be sent. */
  STORAGE_DAMAGED,
  INGRESS_RULE_MISSING,
  /** Replaces CONNECTED when another member serves a connection of a group without lanes. */
  FAILED_OVER;

  /** Returns whether the kind reports lost or reverted data, which the application reconciles. */
  public boolean isReport() {
    return this == RECEIPTS_LOST || this == OUTBOX_BEHIND || this == STORAGE_DAMAGED;
  }
}
