package org.pullwire;

/** The class of a message. Each class has its own order and its own buffer. */
public enum Priority {
  NORMAL,
  /** Overtakes the messages of normal priority. */
  HIGH
}
