package dev.quorate.jdbc.internal.session;

import java.sql.SQLException;

/** A statement with a deferred write failed before its commit. The write must run on its own. */
public final class DeferredWriteException extends SQLException {
  private static final long serialVersionUID = 1;

  public DeferredWriteException(SQLException cause) {
    super("A write could not be committed together with its undo record", "40001", cause);
  }
}
