package org.pullwire;

/** What holds back a connection's oldest unconfirmed message. */
public enum Limiter {
  NONE,
  APPLICATION,
  MEMORY,
  LINK_BUDGET,
  UPLINK,
  NO_PATH,
  STORAGE
}
