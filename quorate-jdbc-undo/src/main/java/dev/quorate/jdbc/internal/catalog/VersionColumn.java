package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.product.TableName;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The column that holds the version of a table's rows.
 *
 * @param table the table itself, or the one that it is a secondary table of
 * @param keyColumns the key of {@code table}
 * @param keyPositions for each of those, the position of its value in the key of a written row
 */
public record VersionColumn(
    TableName table, String name, List<String> keyColumns, List<Integer> keyPositions) {

  /** Returns null unless the key of {@code written} identifies a row of {@code owner}. */
  static @Nullable VersionColumn create(TableMetadata written, TableMetadata owner, Column column) {
    List<String> writtenKey = TablePolicy.findKeyColumns(written);
    List<String> ownerKey = TablePolicy.findKeyColumns(owner);
    List<String> matchingColumns = writtenKey.size() == 1 ? writtenKey : ownerKey;
    for (ForeignKey key : written.foreignKeys()) {
      if (key.childTable().equals(written.name())
          && key.parentTable().equals(owner.name())
          && key.parentColumns().containsAll(ownerKey)
          && writtenKey.containsAll(key.childColumns())) {
        matchingColumns =
            ownerKey.stream()
                .map(name -> key.childColumns().get(key.parentColumns().indexOf(name)))
                .toList();
      }
    }
    List<Integer> positions = matchingColumns.stream().map(writtenKey::indexOf).toList();
    return positions.isEmpty() || positions.size() != ownerKey.size() || positions.contains(-1)
        ? null
        : new VersionColumn(owner.name(), column.name(), ownerKey, positions);
  }

  /** Returns the key of the row that holds the version of the row with {@code writtenKey}. */
  public Tuple selectKey(Tuple writtenKey) {
    int[] positions = new int[keyPositions.size()];
    Arrays.setAll(positions, keyPositions::get);
    return writtenKey.selectValues(positions);
  }
}
