package dev.quorate.server.admin;

import java.io.IOException;

/** A node answered, and refused. Unlike a network failure, repeating the request does not help. */
public final class AdminException extends IOException {
  private static final long serialVersionUID = 1;

  public AdminException(String message) {
    super(message);
  }

  AdminException(String message, Throwable cause) {
    super(message, cause);
  }
}
