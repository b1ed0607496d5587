package dev.quorate.client.internal.core;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;

/**
 * A refusal that is created on the event loop. It starts without that loop's stack trace, which
 * says nothing about the caller and would be most of the cost of a refusal in an overload.
 */
final class RefusalException extends QuorateException {
  private static final long serialVersionUID = 1;

  private final boolean isConstructed;

  RefusalException(ErrorCode code, String message) {
    super(code, message);
    isConstructed = true;
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return isConstructed ? super.fillInStackTrace() : this;
  }
}
