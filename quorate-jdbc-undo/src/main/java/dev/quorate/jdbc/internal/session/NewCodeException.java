package dev.quorate.jdbc.internal.session;

import java.sql.SQLException;

/** The code guard of a statement has failed, which aborts the database transaction. */
public final class NewCodeException extends StaleSchemaException {
  private static final long serialVersionUID = 1;

  NewCodeException(SQLException cause) {
    super("DDL has added a function, a view, a policy or a trigger that the statement may run");
    initCause(cause);
  }
}
