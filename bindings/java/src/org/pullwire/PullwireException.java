package org.pullwire;

/** A failed call. The message names the parameter and its value, or the cause. */
public final class PullwireException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  PullwireException(ErrorCode code, String message, Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  PullwireException(ErrorCode code, String message) {
    this(code, message, null);
  }

  /** The native code calls this constructor. */
  PullwireException(int status, byte[] message) {
    this(ErrorCode.fromStatus(status), Utf8.decode(message));
  }

  public ErrorCode code() {
    return code;
  }
}
