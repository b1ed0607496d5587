package dev.quorate.jdbc.internal.session;

import dev.quorate.jdbc.internal.product.TableName;
import java.sql.SQLTransientException;

/** A query showed that a cached table definition is out of date. */
public sealed class StaleSchemaException extends SQLTransientException permits NewCodeException {
  private static final long serialVersionUID = 1;

  public StaleSchemaException(TableName table) {
    this("The definition of " + table + " has changed");
  }

  public StaleSchemaException(String message) {
    super(message, "40001");
  }
}
