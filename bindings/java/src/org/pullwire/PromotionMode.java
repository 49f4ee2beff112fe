package org.pullwire;

/** What happens to the delivered messages that a promoted store lacks. */
public enum PromotionMode {
  /** After a failover. The senders send again those that they have retained. */
  REPLAY,
  /** After a deliberate restore. None is sent again, and the senders delete what they retain. */
  DISCARD
}
