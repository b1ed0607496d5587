package dev.quorate.client.tcc;

/**
 * Thrown by a try that certainly has no effect, as when a card is declined. Never throw it for a
 * timeout: the request may still arrive.
 */
public class TryRejectedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TryRejectedException(String message) {
    super(message);
  }
}
