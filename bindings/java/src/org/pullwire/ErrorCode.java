package org.pullwire;

import java.util.stream.Stream;

/** The cause of a {@link PullwireException} or of an {@link Event}. */
public enum ErrorCode {
  INVALID_ARGUMENT(1),
  WOULD_BLOCK(2),
  MESSAGE_TOO_LARGE(3),
  TIMEOUT(4),
  CLOSED(5),
  NETWORK(6),
  STORAGE(7),
  CORRUPT_STORAGE(8),
  STORAGE_LOCKED(9),
  AUTHENTICATION(10),
  UNAUTHORIZED(11),
  VERSION_MISMATCH(12),
  LIMIT_EXCEEDED(13),
  SUPERSEDED(14),
  FENCED(15),
  STORE_MISMATCH(16),
  PROTOCOL(17),
  STORE_UNAVAILABLE(18),
  OUT_OF_MEMORY(100),
  INTERNAL(101);

  private final int status;

  ErrorCode(int status) {
    this.status = status;
  }

  static ErrorCode fromStatus(long status) {
    return Stream.of(values()).filter(code -> code.status == status).findAny().orElse(INTERNAL);
  }
}
