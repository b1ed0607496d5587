package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import dev.quorate.jdbc.internal.undo.Change.VersionChange;
import dev.quorate.jdbc.internal.undo.Versions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows whose version an undo or a confirm must advance, each once. The record names them, so
 * the applying instance needs no declaration; its own covers records that were written without one.
 */
final class VersionPlan {
  private final Map<RowId, Integer> columnIndexes = new HashMap<>();
  private final Set<RowId> pendingRows = new LinkedHashSet<>();
  private final Map<RowId, List<@Nullable Object>> recordedVersions = new HashMap<>();
  private final Map<RowId, @Nullable Object> unusedVersions = new HashMap<>();

  VersionPlan(LayoutBindings bindings, List<? extends Change> changes) throws SQLException {
    for (Change change : changes) {
      Change version =
          change instanceof VersionChange
              ? change
              : Versions.createChange(bindings.getBinding(change).table(), change.getKey());
      LayoutBinding binding = version == null ? null : bindings.getBinding(version);
      if (version != null && binding != null && binding.getCounterIndex() >= 0) {
        RowId row = new RowId(binding.table(), version.getKey());
        columnIndexes.put(row, binding.getCounterIndex());
        pendingRows.add(row);
      }
    }
    for (Change change : changes) {
      LayoutBinding binding = bindings.getBinding(change);
      RowId row = new RowId(binding.table(), change.getKey());
      int position = binding.columnIndexes().indexOf(columnIndexes.get(row));
      if (change instanceof RowChange rowChange && position >= 0) {
        for (Tuple image : Arrays.asList(rowChange.before(), rowChange.after())) {
          recordedVersions
              .computeIfAbsent(row, absent -> new ArrayList<>())
              .add(image == null ? null : image.getValue(position));
        }
      }
    }
  }

  /** Returns the index of the row's version column, or -1. */
  int findColumnIndex(RowId row) {
    return columnIndexes.getOrDefault(row, -1);
  }

  /** Like {@link #findColumnIndex}, but -1 if another operation advances the version. */
  int takeColumnIndex(RowId row) {
    return pendingRows.remove(row) ? findColumnIndex(row) : -1;
  }

  /** Puts an unused version among the {@code values} that replace {@code current}. */
  void putUnusedVersion(RowId row, @Nullable Tuple current, Map<Integer, @Nullable Object> values) {
    int columnIndex = findColumnIndex(row);
    if (columnIndex >= 0) {
      computeUnusedVersion(row, current);
      values.put(columnIndex, unusedVersions.get(row));
    }
  }

  /** Chooses the row's version at its first operation, whose {@code current} is the stored row. */
  void computeUnusedVersion(RowId row, @Nullable Tuple current) {
    int columnIndex = findColumnIndex(row);
    if (columnIndex >= 0 && !unusedVersions.containsKey(row)) {
      List<@Nullable Object> versions = recordedVersions.getOrDefault(row, new ArrayList<>());
      versions.add(current == null ? null : current.getValue(columnIndex));
      unusedVersions.put(
          row, Versions.computeUnusedVersion(row.table().getColumn(columnIndex).codec(), versions));
      pendingRows.remove(row);
    }
  }

  /** Returns the operations for the rows that no other operation writes. */
  List<RowOperation> listRemainingIncrements() {
    return pendingRows.stream()
        .<RowOperation>map(
            row -> new RowOperation.VersionIncrement(row.table(), row.key(), findColumnIndex(row)))
        .toList();
  }
}
