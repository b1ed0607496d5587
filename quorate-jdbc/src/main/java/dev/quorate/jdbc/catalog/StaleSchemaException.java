package dev.quorate.jdbc.catalog;

import dev.quorate.jdbc.dialect.TableName;
import java.sql.SQLTransientException;

/** A query showed that a cached table definition is out of date. */
public final class StaleSchemaException extends SQLTransientException {
  private static final long serialVersionUID = 1;

  StaleSchemaException(TableName table) {
    super("The columns of " + table + " differ from its catalog definition", "40001");
  }
}
