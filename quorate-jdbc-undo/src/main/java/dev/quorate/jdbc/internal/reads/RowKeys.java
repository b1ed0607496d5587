package dev.quorate.jdbc.internal.reads;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.catalog.Table;
import java.util.List;
import java.util.Set;

/**
 * The keys of a range's result, by row.
 *
 * @param sharedKeys the keys on which any row, or the absence of one, may depend
 * @param rows for each row of the result, the table rows that it consists of
 */
public record RowKeys(Set<ReadKey> sharedKeys, List<List<TableRow>> rows) {
  /**
   * One row of a table.
   *
   * @param values its primary key, as the driver returns it
   * @param isOptional whether an outer join may return NULL instead
   */
  public record TableRow(Table table, ReadKey key, List<Object> values, boolean isOptional) {}

  public List<ReadKey> listKeys(int rowIndex) {
    return rows.get(rowIndex).stream().map(TableRow::key).toList();
  }
}
