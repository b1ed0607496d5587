package dev.quorate.raft.message;

import java.io.IOException;

/** Thrown for bytes that are not a valid {@link Message}. */
public final class MalformedMessageException extends IOException {
  private static final long serialVersionUID = 1;

  MalformedMessageException(String message) {
    super(message);
  }

  MalformedMessageException(String message, Throwable cause) {
    super(message, cause);
  }
}
