package dev.quorate.jdbc;

import java.util.List;

/**
 * Names a row for {@link QuorateConnection#lockRows}. The row need not exist.
 *
 * @param table the table as SQL would spell it, optionally with a schema and quotes
 * @param keyValues the primary key's values in index order, in the Java types of the columns
 */
public record RowKey(String table, List<Object> keyValues) {
  public RowKey {
    keyValues = List.copyOf(keyValues);
  }

  public static RowKey of(String table, Object... keyValues) {
    return new RowKey(table, List.of(keyValues));
  }
}
