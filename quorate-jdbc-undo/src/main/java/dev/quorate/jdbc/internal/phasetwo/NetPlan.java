package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Merges the operations of an undo into one per row, with the deletes last. It then deletes no row
 * that it would insert again, nor one that a row still references, so it fires no cascade.
 */
final class NetPlan {
  private NetPlan() {}

  /**
   * Returns null if a row has both images and an addition.
   *
   * @param storedRows the rows of each table by key, before the undo
   */
  static @Nullable List<RowOperation> mergeOperations(
      List<List<RowOperation>> statements, Map<Table, Map<Tuple, Tuple>> storedRows) {
    Map<RowId, @Nullable Map<Integer, @Nullable Object>> finalValues = new LinkedHashMap<>();
    List<RowOperation> operations = new ArrayList<>();
    for (RowOperation operation : statements.stream().flatMap(List::stream).toList()) {
      RowId row = operation.getRowId();
      if (operation instanceof RowOperation.Delete) {
        finalValues.put(row, null);
      } else if (operation instanceof RowOperation.Insert
          || operation instanceof RowOperation.Update) {
        Map<Integer, @Nullable Object> values = finalValues.get(row);
        if (values == null) {
          values = new LinkedHashMap<>();
          finalValues.put(row, values);
        }
        values.putAll(operation.values());
      } else if (!(operation instanceof RowOperation.Correction)) {
        operations.add(operation);
      }
    }
    if (operations.stream().map(RowOperation::getRowId).anyMatch(finalValues::containsKey)) {
      return null;
    }
    List<RowOperation> deletes = new ArrayList<>();
    for (RowId row : finalValues.keySet()) {
      Map<Integer, @Nullable Object> values = finalValues.get(row);
      Tuple stored = storedRows.getOrDefault(row.table(), Map.of()).get(row.key());
      if (values == null) {
        deletes.add(new RowOperation.Delete(row.table(), row.key()));
      } else if (stored == null) {
        operations.add(new RowOperation.Insert(row.table(), row.key(), values));
      } else {
        values
            .entrySet()
            .removeIf(
                value ->
                    !row.table().getColumn(value.getKey()).hasTrait(Column.Trait.AUTO_UPDATED)
                        && Objects.deepEquals(value.getValue(), stored.getValue(value.getKey())));
        if (!values.isEmpty()) {
          operations.add(new RowOperation.Update(row.table(), row.key(), values));
        }
      }
    }
    operations.addAll(deletes);
    return operations;
  }
}
