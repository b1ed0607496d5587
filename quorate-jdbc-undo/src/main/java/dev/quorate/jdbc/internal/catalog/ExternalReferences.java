package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;

/**
 * The foreign keys between {@code table} and the tables of other resources. Locks belong to one
 * resource, so nothing keeps the other from making an undo violate such a key.
 */
public record ExternalReferences(TableName table, List<ForeignKey> keys) {
  /**
   * Refuses a change whose undo removes a referenced value or restores a reference.
   *
   * @param updatedColumns the columns that an update has changed
   */
  public void checkChange(boolean isInsert, boolean isDelete, List<String> updatedColumns)
      throws SQLException {
    for (ForeignKey key : keys) {
      boolean isParent = key.parentTable().equals(table);
      List<String> columns = isParent ? key.parentColumns() : key.childColumns();
      boolean isRefused =
          (isInsert || isDelete)
              ? isInsert == isParent
              : !Collections.disjoint(updatedColumns, columns);
      if (isRefused) {
        throw SqlErrors.createRefusal(describeRefusal(key));
      }
    }
  }

  /** Describes the writes that {@link #checkChange} refuses. */
  public List<String> describeRefusals() {
    return keys.stream().map(this::describeRefusal).toList();
  }

  private String describeRefusal(ForeignKey key) {
    boolean isParent = key.parentTable().equals(table);
    return "%s %s, or an update of %s, in a global transaction, because a foreign key links it to %s, which another resource writes; drop that key, or use one resource for both tables"
        .formatted(
            isParent ? "an insert into" : "a delete from",
            table,
            isParent ? key.parentColumns() : key.childColumns(),
            isParent ? key.childTable() : key.parentTable());
  }
}
