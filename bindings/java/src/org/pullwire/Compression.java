package org.pullwire;

/** The codec for payloads. Receivers need no setting. */
public enum Compression {
  NONE,
  LZ4,
  ZSTD
}
