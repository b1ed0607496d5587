package dev.quorate.client;

import org.jspecify.annotations.Nullable;

/** A request that the cluster refused or did not answer. */
public class QuorateException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public QuorateException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public QuorateException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public ErrorCode getCode() {
    return code;
  }
}
