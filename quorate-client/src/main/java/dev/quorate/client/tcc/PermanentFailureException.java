package dev.quorate.client.tcc;

/**
 * Thrown by a confirm or a cancel that no repetition can make succeed, such as the capture of an
 * expired authorization. The callback then waits for an operator; the outcome does not change.
 */
public final class PermanentFailureException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public PermanentFailureException(String message) {
    super(message);
  }

  public PermanentFailureException(String message, Throwable cause) {
    super(message, cause);
  }
}
