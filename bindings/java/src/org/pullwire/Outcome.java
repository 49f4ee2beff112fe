package org.pullwire;

/** How a message has ended. */
public enum Outcome {
  /** The receiving application took the message. */
  DELIVERED,
  /** The receiving application refused it, with a code and a reason. */
  REJECTED,
  /** It took no effect and never will, so it is safe to send again. */
  NOT_DELIVERED,
  /** The receiving application may or may not have taken it. */
  UNKNOWN
}
