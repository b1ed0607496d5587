package dev.quorate.jdbc.internal.session;

import java.sql.SQLException;
import java.sql.SQLTransientException;

/** The statement that was to commit did not get past its preconditions, and had no effect. */
public final class PreconditionException extends SQLTransientException {
  private static final long serialVersionUID = 1;

  public PreconditionException(SQLException cause) {
    super("A migration is running, or the database is not the expected one", "40001", cause);
  }
}
