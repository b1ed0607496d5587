package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TablePolicy;
import dev.quorate.jdbc.internal.catalog.TriggerEffects;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows as an undo must leave them. It compares them with the database before it commits, so
 * whatever the plan has not foreseen is a conflict and not a silent change.
 */
final class RestoredRows {
  private final Map<Table, Map<Tuple, @Nullable Tuple>> expectedImages = new LinkedHashMap<>();

  /** {@code image} is null for an absent row. Its unknown values are not compared. */
  void putRow(Table table, Tuple key, @Nullable Tuple image) {
    expectedImages.computeIfAbsent(table, absent -> new LinkedHashMap<>()).put(key, image);
  }

  void verifyRows(Session session) throws SQLException {
    if (mayTriggerWriteAnyRow()) {
      return;
    }
    for (Map.Entry<Table, Map<Tuple, @Nullable Tuple>> entry : expectedImages.entrySet()) {
      Table table = entry.getKey();
      Map<Tuple, Tuple> images = lockRows(session, table, entry.getValue().keySet());
      for (Map.Entry<Tuple, @Nullable Tuple> row : entry.getValue().entrySet()) {
        verifyRow(table, row.getValue(), images.get(row.getKey()));
      }
    }
  }

  /** Follows the writes of the undo, on a session of phase two. */
  void restoreTriggerTimes(Session session, @Nullable String timeZone) throws SQLException {
    if (!session.getDialect().canSetSessionTime()) {
      return;
    }
    for (Map.Entry<Table, Map<Tuple, @Nullable Tuple>> entry : expectedImages.entrySet()) {
      TriggerEffects triggers = entry.getKey().getPolicy().triggers();
      if (triggers.onlyAssignColumns() && !triggers.modificationTimes().isEmpty()) {
        try (WriteTimeZone ignored = new WriteTimeZone(session, timeZone)) {
          TriggerTimes.restoreTimes(session, entry.getKey(), entry.getValue());
        }
      }
    }
  }

  private boolean mayTriggerWriteAnyRow() {
    return expectedImages.keySet().stream()
        .map(Table::getPolicy)
        .anyMatch(policy -> policy.hasSafeTriggers() && !policy.triggers().onlyAssignColumns());
  }

  /** Returns the existing rows by key, and fails if two have the same one. */
  static Map<Tuple, Tuple> lockRows(Session session, Table table, Collection<Tuple> keys)
      throws SQLException {
    Map<Tuple, Tuple> images = new HashMap<>();
    for (Tuple image : table.lockRows(session, List.copyOf(keys))) {
      Tuple other = images.put(table.getKey().selectValues(image), image);
      if (other != null && !other.equals(image)) {
        throw new UndoConflictException("Two rows of " + table + " have the same key");
      }
    }
    return images;
  }

  private static void verifyRow(Table table, @Nullable Tuple expected, @Nullable Tuple actual)
      throws UndoConflictException {
    if ((expected == null) != (actual == null)) {
      throw new UndoConflictException(
          "The undo would %s a row of %s".formatted(actual == null ? "lose" : "not delete", table));
    }
    List<String> columnNames = new ArrayList<>(0);
    for (int index = 0;
        expected != null && actual != null && index < table.getColumnCount();
        index++) {
      Column column = table.getColumn(index);
      Object value = expected.getValue(index);
      if (isCompared(table, index)
          && !Parameters.UNKNOWN_VALUE.equals(value)
          && !column.codec().matchesRecordedValue(actual.getValue(index), value)) {
        columnNames.add(column.name());
      }
    }
    if (!columnNames.isEmpty()) {
      throw new UndoConflictException(
          "The undo would not restore %s in a row of %s%s"
              .formatted(
                  columnNames,
                  table,
                  table.hasTriggers()
                      ? ", whose triggers "
                          + table.getMetadata().triggerNames()
                          + " are not declared safe"
                      : ""));
    }
  }

  private static boolean isCompared(Table table, int columnIndex) {
    Column column = table.getColumn(columnIndex);
    TablePolicy policy = table.getPolicy();
    return !column.hasTrait(Column.Trait.GENERATED)
        && !(policy.triggerColumns().contains(columnIndex)
            && (policy.triggers().modificationTimes().contains(columnIndex)
                || policy.hasSafeTriggers()));
  }
}
