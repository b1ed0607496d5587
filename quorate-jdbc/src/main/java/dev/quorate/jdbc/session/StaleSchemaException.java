package dev.quorate.jdbc.session;

import dev.quorate.jdbc.dialect.TableName;
import java.sql.SQLTransientException;

/** A query showed that a cached table definition is out of date. */
public final class StaleSchemaException extends SQLTransientException {
  private static final long serialVersionUID = 1;

  public StaleSchemaException(TableName table) {
    super("The definition of " + table + " has changed", "40001");
  }
}
