package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.product.TableName;

/** A key or an index names a column that its table's definition lacks. */
final class MissingColumnException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  MissingColumnException(TableName table, String columnName) {
    super(table + " has no column named " + columnName);
  }
}
