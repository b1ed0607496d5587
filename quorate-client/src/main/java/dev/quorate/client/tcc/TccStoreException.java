package dev.quorate.client.tcc;

import org.jspecify.annotations.Nullable;

/** An operation of a {@link TccStore} failed. A write may have taken effect nevertheless. */
public final class TccStoreException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public TccStoreException(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
