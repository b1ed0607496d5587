package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.KeyHints;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Equality;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Predicts the locks and marks of an update that names one row by a secondary unique key: from the
 * row's before image, or even earlier from a {@linkplain KeyHints hint}. See
 * journal/decisions/jdbc/overlapped-lock-request.md.
 */
final class UniqueKeyLocks {
  /** An odd constant with well-mixed bits. */
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private record KeyColumn(int columnIndex, Operand value) {}

  private final Table table;
  private final Assignments assignments;
  private final String additionColumn;
  private final List<KeyColumn> keyColumns;
  private final long statementHash;

  private UniqueKeyLocks(
      Modification update,
      Table table,
      Assignments assignments,
      String additionColumn,
      List<KeyColumn> keyColumns) {
    this.table = table;
    this.assignments = assignments;
    this.additionColumn = additionColumn;
    this.keyColumns = keyColumns;
    statementHash =
        addToHash(0, table + " " + update.head().text() + update.selection().predicate().text());
  }

  /** Returns null unless {@code update} fixes a unique key. */
  static @Nullable UniqueKeyLocks findLocks(
      Modification update, Table table, Assignments assignments, String additionColumn) {
    Map<String, KeyColumn> columnsByName = new HashMap<>();
    for (Equality equality : update.selection().equalities()) {
      int columnIndex = table.findColumn(equality.column().name());
      if (columnIndex >= 0 && equality.values().size() == 1) {
        columnsByName.put(
            table.getColumn(columnIndex).name(),
            new KeyColumn(columnIndex, equality.values().get(0)));
      }
    }
    for (List<String> uniqueKey : table.getMetadata().uniqueKeys()) {
      if (columnsByName.keySet().containsAll(uniqueKey)) {
        List<KeyColumn> keyColumns = new ArrayList<>();
        uniqueKey.forEach(name -> keyColumns.add(columnsByName.get(name)));
        return new UniqueKeyLocks(update, table, assignments, additionColumn, keyColumns);
      }
    }
    return null;
  }

  /** Returns what {@link Capture#recordRow} will add for the change. */
  LockSet computeLocks(Tuple before, Tuple after) {
    LockSet locks = new LockSet();
    locks.setAdditionColumn(additionColumn);
    table.getLockKeyFormat().addLocks(before, after, locks);
    table.getMarkFormat().addMarks(before, after, locks);
    return locks;
  }

  /** Identifies the statement and its unique value in {@link KeyHints}. */
  long computeHash(Parameters parameters) throws SQLException {
    long hash = statementHash;
    for (KeyColumn column : keyColumns) {
      hash = addToHash(hash, String.valueOf(parameters.evaluateOperand(column.value)));
    }
    return hash;
  }

  /** A hint may stem from an earlier definition of the table, or from a hash collision. */
  boolean isValidKey(long key) {
    return key != KeyHints.NO_KEY
        && table.getKey().size() == 1
        && Long.valueOf(key).equals(table.convertValue(table.getKey().getIndex(0), key));
  }

  /** Returns the locks of the update if its row has the {@linkplain #isValidKey valid} key. */
  LockSet predictLocks(long key, Parameters parameters) throws SQLException {
    @Nullable Object[] values = table.createUnknownImage();
    for (KeyColumn column : keyColumns) {
      values[column.columnIndex] = parameters.evaluateOperand(column.value);
    }
    values[table.getKey().getIndex(0)] = key;
    Tuple before = new Tuple(values);
    return computeLocks(before, assignments.applyTo(before, parameters));
  }

  /**
   * Returns the primary key of {@code before}, or {@link KeyHints#NO_KEY} unless that predicts
   * exactly {@code locks}. An inexact prediction would cost the branch another request.
   */
  long findHint(Tuple before, LockSet locks, Parameters parameters) throws SQLException {
    if (!(findIntegerKey(before) instanceof Long key) || !isValidKey(key)) {
      return KeyHints.NO_KEY;
    }
    LockSet predicted = predictLocks(key, parameters);
    return predicted.getWriteKeys().equals(locks.getWriteKeys())
            && predicted.getReservationKeys().equals(locks.getReservationKeys())
            && predicted.getMarks().equals(locks.getMarks())
        ? key
        : KeyHints.NO_KEY;
  }

  boolean hasKey(Tuple image, long key) {
    return Long.valueOf(key).equals(findIntegerKey(image));
  }

  private @Nullable Object findIntegerKey(Tuple image) {
    return table.getKey().size() == 1 ? image.getValue(table.getKey().getIndex(0)) : null;
  }

  private static long addToHash(long initialHash, String text) {
    long hash = initialHash + text.length();
    for (int index = 0; index < text.length(); index++) {
      hash = (hash ^ text.charAt(index)) * HASH_MULTIPLIER;
      hash ^= hash >>> Integer.SIZE;
    }
    return hash;
  }
}
