package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.KeylessRows;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TriggerEffects;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.undo.Counters;
import dev.quorate.jdbc.internal.undo.Versions;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One write of phase two. Values are keyed by column index. */
sealed interface RowOperation {
  Table table();

  Tuple key();

  /** Returns the image values that the operation assigns. */
  default Map<Integer, @Nullable Object> values() {
    return Collections.emptyMap();
  }

  default RowId getRowId() {
    return new RowId(table(), key());
  }

  void applyOperation(Session session) throws SQLException;

  /** An operation that is one SQL statement. */
  sealed interface Write extends RowOperation {
    SqlBuilder appendSql(SqlBuilder sql, Dialect dialect);

    @Override
    default void applyOperation(Session session) throws SQLException {
      executeWrite(session);
    }

    /** Returns whether the statement has counted a row. */
    default boolean executeWrite(Session session) throws SQLException {
      long rowCount;
      try {
        rowCount = session.executeUpdate(appendSql(new SqlBuilder(""), session.getDialect()));
      } catch (SQLException failure) {
        InvalidVirtualValues.repeatWrite(session, this, failure);
        return true;
      }
      if (rowCount > 1 || (rowCount == 0 && this instanceof Insert)) {
        throw new UndoConflictException(
            "The undo of one row of " + table() + " would write " + rowCount + " rows");
      }
      return rowCount == 1;
    }
  }

  record Insert(Table table, Tuple key, Map<Integer, @Nullable Object> values) implements Write {
    @Override
    public SqlBuilder appendSql(SqlBuilder sql, Dialect dialect) {
      String columns =
          values.keySet().stream()
              .map(table.getImageFormat()::getColumnSql)
              .collect(Collectors.joining(", ", " (", ")"));
      return appendRow(
          sql.appendText(
              "INSERT INTO "
                  + table.getSqlName()
                  + columns
                  + dialect.getIdentityOverrideClause()
                  + " VALUES "),
          values.keySet());
    }

    SqlBuilder appendRow(SqlBuilder sql, Collection<Integer> columnIndexes) {
      StringJoiner placeholders = new StringJoiner(", ", "(", ")");
      for (int columnIndex : columnIndexes) {
        ValueCodec codec = table.getColumn(columnIndex).codec();
        placeholders.add(codec.formatPlaceholder(values.get(columnIndex)));
        sql.addImageValue(codec, values.get(columnIndex));
      }
      return sql.appendText(placeholders.toString());
    }
  }

  record Update(Table table, Tuple key, Map<Integer, @Nullable Object> values) implements Write {
    /** Keeps the database from setting an auto-updated key column. Each follows a comma. */
    static String formatKeyAssignments(Table table) {
      return table
          .getKey()
          .streamIndexes()
          .filter(index -> table.getColumn(index).hasTrait(Column.Trait.AUTO_UPDATED))
          .mapToObj(index -> ", %1$s = %1$s".formatted(table.getImageFormat().getColumnSql(index)))
          .collect(Collectors.joining());
    }

    boolean hasAssignments() {
      return values.keySet().stream().anyMatch(index -> !table.getKey().contains(index));
    }

    @Override
    public void applyOperation(Session session) throws SQLException {
      if (hasAssignments()
          && !executeWrite(session)
          && table.lockRows(session, List.of(key)).isEmpty()) {
        throw new UndoConflictException(
            "The undo would cascade to a row of " + table + " that it must restore");
      }
    }

    @Override
    public SqlBuilder appendSql(SqlBuilder sql, Dialect dialect) {
      sql.appendText("UPDATE " + table.getSqlName() + " SET ");
      StringJoiner assignments = new StringJoiner(", ");
      values.forEach(
          (columnIndex, value) -> {
            if (!table.getKey().contains(columnIndex)) {
              ValueCodec codec = table.getColumn(columnIndex).codec();
              assignments.add(
                  table.getImageFormat().getColumnSql(columnIndex)
                      + " = "
                      + codec.formatPlaceholder(value));
              sql.addImageValue(codec, value);
            }
          });
      sql.appendText(
          assignments + formatKeyAssignments(table) + " WHERE " + table.getKeyPredicate());
      return table.getKey().bindValues(sql, key);
    }
  }

  /**
   * Follows an {@link Insert} of {@code values}, and writes them again if a trigger changed one.
   */
  record Correction(Table table, Tuple key, Map<Integer, @Nullable Object> values)
      implements RowOperation {
    @Override
    public void applyOperation(Session session) throws SQLException {
      TriggerEffects triggers = table.getPolicy().triggers();
      // Otherwise a trial could pass without an update that the later undo needs.
      boolean alwaysUpdates =
          triggers.assignVaryingDataOnInsert()
              && triggers.assignDataOnUpdate()
              && !table.getPolicy().hasSafeTriggers();
      for (Tuple image : table.lockRows(session, List.of(key))) {
        if (alwaysUpdates
            || !values.keySet().stream()
                .allMatch(
                    index ->
                        table
                            .getColumn(index)
                            .codec()
                            .matchesRecordedValue(image.getValue(index), values.get(index)))) {
          new Update(table, key, values).applyOperation(session);
        }
      }
    }
  }

  /** An operation with a time that is ambiguous in {@code timeZone}, which the session has. */
  record InUtc(RowOperation operation, String timeZone) implements RowOperation {
    @Override
    public Table table() {
      return operation.table();
    }

    @Override
    public Tuple key() {
      return operation.key();
    }

    @Override
    public void applyOperation(Session session) throws SQLException {
      WriteTimeZone.setTimeZone(session, WriteTimeZone.UTC);
      try {
        operation.applyOperation(session);
      } finally {
        WriteTimeZone.setTimeZone(session, timeZone);
      }
    }
  }

  /** Deletes one of the rows of a table without a key that equal the image {@code key}. */
  record KeylessDelete(Table table, Tuple key) implements Write {
    @Override
    public SqlBuilder appendSql(SqlBuilder sql, Dialect dialect) {
      return sql.appendSql(new KeylessRows(table).composeDelete(key, dialect));
    }

    @Override
    public void applyOperation(Session session) throws SQLException {
      if (!executeWrite(session)) {
        throw new UndoConflictException("A row of " + table + " is not found by its own values");
      }
    }
  }

  record Delete(Table table, Tuple key) implements Write {
    @Override
    public SqlBuilder appendSql(SqlBuilder sql, Dialect dialect) {
      sql.appendText("DELETE FROM " + table.getSqlName() + " WHERE " + table.getKeyPredicate());
      return table.getKey().bindValues(sql, key);
    }
  }

  /** Also increments the column with {@code versionIndex}, unless that is -1. */
  record Addition(Table table, Tuple key, int columnIndex, BigDecimal amount, int versionIndex)
      implements RowOperation {
    @Override
    public void applyOperation(Session session) throws SQLException {
      if (!Counters.addAmount(session, table, columnIndex, key, amount, versionIndex)) {
        throw new UndoConflictException(
            String.format(
                "A row of %s does not exist, so an amount cannot be added to its %s",
                table, table.getColumn(columnIndex).name()));
      }
    }
  }

  record VersionIncrement(Table table, Tuple key, int columnIndex) implements RowOperation {
    @Override
    public void applyOperation(Session session) throws SQLException {
      Versions.incrementVersion(session, table, columnIndex, key);
    }
  }
}
