package org.pullwire;

/** Why the sender has withdrawn a message. */
public enum Cancellation {
  NONE,
  REQUESTED,
  EXPIRED
}
