package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.KeylessRows;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.phasetwo.RowOperation.Addition;
import dev.quorate.jdbc.internal.phasetwo.RowOperation.Delete;
import dev.quorate.jdbc.internal.phasetwo.RowOperation.Insert;
import dev.quorate.jdbc.internal.phasetwo.RowOperation.KeylessDelete;
import dev.quorate.jdbc.internal.phasetwo.RowOperation.Update;
import dev.quorate.jdbc.internal.phasetwo.RowOperation.VersionIncrement;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.undo.Versions;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Consecutive operations of one kind on distinct rows, which one statement can apply. */
final class OperationGroup {
  /** The database evaluates a CASE with a branch per row for each row. */
  private static final int MAX_ROW_COUNT = 200;

  /** Below the smallest default limit of a packet, even after escaping. */
  private static final int MAX_SIZE_BYTES = 256 << 10;

  /** What a value adds beside its content. It also keeps the parameters within every limit. */
  private static final int VALUE_OVERHEAD_BYTES = 32;

  private final List<RowOperation> operations = new ArrayList<>();
  private final Set<Tuple> keys = new LinkedHashSet<>();
  private long sizeBytes;

  List<RowOperation> getOperations() {
    return operations;
  }

  /** Returns false if {@code operation} must begin another group. */
  boolean tryAddOperation(RowOperation operation) {
    long newSizeBytes = sizeBytes + estimateSizeBytes(operation);
    if (!operations.isEmpty()
        && (operations.size() == MAX_ROW_COUNT
            || newSizeBytes > MAX_SIZE_BYTES
            || operation instanceof RowOperation.Correction
            || operation instanceof RowOperation.InUtc
            || !getShape(operation).equals(getShape(operations.get(0)))
            || keys.contains(operation.key()))) {
      return false;
    }
    sizeBytes = newSizeBytes;
    keys.add(operation.key());
    return operations.add(operation);
  }

  /** Returns false if the statement's effect may differ from that of the operations. */
  boolean executeStatement(Session session) throws SQLException {
    return session.executeUpdate(composeStatement(session.getDialect())) == operations.size()
        && (!(operations.get(0) instanceof Update) || hasExpectedValues(session));
  }

  private SqlBuilder composeStatement(Dialect dialect) {
    RowOperation first = operations.get(0);
    Table table = first.table();
    if (first instanceof Insert insert) {
      SqlBuilder sql = insert.appendSql(new SqlBuilder(""), dialect);
      for (RowOperation each : operations.subList(1, operations.size())) {
        ((Insert) each).appendRow(sql.appendText(", "), first.values().keySet());
      }
      return sql;
    } else if (first instanceof KeylessDelete) {
      KeylessRows rows = new KeylessRows(table);
      SqlBuilder sql =
          new SqlBuilder("DELETE FROM " + table.getSqlName() + " WHERE ")
              .appendSql(rows.composeScope(List.copyOf(keys), ""))
              .appendText(" AND (1 = 0");
      keys.forEach(image -> sql.appendText(" OR ").appendSql(rows.composePredicate(image)));
      return sql.appendText(")");
    }
    SqlBuilder sql =
        first instanceof Delete
            ? new SqlBuilder("DELETE FROM " + table.getSqlName())
            : appendAssignments(new SqlBuilder("UPDATE " + table.getSqlName() + " SET "), table);
    sql.appendText(
        " WHERE " + table.getKey().formatPredicate(dialect, "", table.getKey(), keys.size()));
    keys.forEach(key -> table.getKey().bindValues(sql, key));
    return sql;
  }

  private SqlBuilder appendAssignments(SqlBuilder sql, Table table) {
    if (operations.get(0) instanceof VersionIncrement increment) {
      return sql.appendText(Versions.formatSoleIncrement(table, increment.columnIndex()));
    } else if (operations.get(0) instanceof Addition addition) {
      sql.appendText(
          "%1$s = %1$s + ".formatted(table.getImageFormat().getColumnSql(addition.columnIndex())));
      // A literal is exact, whereas MySQL may infer a floating-point type for a parameter.
      appendCase(sql, each -> sql.appendText(((Addition) each).amount().toPlainString()));
      return sql.appendText(
          addition.versionIndex() < 0
              ? ""
              : ", " + Versions.formatIncrement(table, addition.versionIndex()));
    }
    String separator = "";
    for (int columnIndex : operations.get(0).values().keySet()) {
      if (!table.getKey().contains(columnIndex)) {
        ValueCodec codec = table.getColumn(columnIndex).codec();
        Consumer<RowOperation> valueAppender =
            each -> {
              Object value = each.values().get(columnIndex);
              sql.appendText(codec.formatPlaceholder(value)).addImageValue(codec, value);
            };
        sql.appendText(separator + table.getImageFormat().getColumnSql(columnIndex) + " = ");
        if (hasOneValue(columnIndex)) {
          valueAppender.accept(operations.get(0));
        } else {
          appendCase(sql, valueAppender);
        }
        separator = ", ";
      }
    }
    return sql.appendText(Update.formatKeyAssignments(table));
  }

  private void appendCase(SqlBuilder sql, Consumer<RowOperation> valueAppender) {
    sql.appendText("CASE");
    for (RowOperation operation : operations) {
      sql.appendText(" WHEN " + operation.table().getKeyPredicate() + " THEN ");
      operation.table().getKey().bindValues(sql, operation.key());
      valueAppender.accept(operation);
    }
    sql.appendText(" END");
  }

  private boolean hasOneValue(int columnIndex) {
    Object firstValue = operations.get(0).values().get(columnIndex);
    return operations.stream()
        .allMatch(each -> Objects.deepEquals(each.values().get(columnIndex), firstValue));
  }

  /** A CASE converts its results to a common type, which need not preserve each of them. */
  private boolean hasExpectedValues(Session session) throws SQLException {
    Table table = operations.get(0).table();
    List<Integer> columnIndexes =
        operations.get(0).values().keySet().stream()
            .filter(
                index ->
                    !table.getKey().contains(index)
                        && !table.getPolicy().triggerColumns().contains(index)
                        && !hasOneValue(index))
            .toList();
    if (columnIndexes.isEmpty()) {
      return true;
    }
    Map<Tuple, Tuple> images = table.indexImages(table.lockRows(session, List.copyOf(keys)));
    for (RowOperation operation : operations) {
      Tuple image = images.get(operation.key());
      for (int index : columnIndexes) {
        if (image == null
            || !table
                .getColumn(index)
                .codec()
                .matchesRecordedValue(image.getValue(index), operation.values().get(index))) {
          return false;
        }
      }
    }
    return true;
  }

  private static List<Object> getShape(RowOperation operation) {
    Object columns = operation.values().keySet();
    if (operation instanceof Addition addition) {
      columns = List.of(addition.columnIndex(), addition.versionIndex());
    } else if (operation instanceof VersionIncrement increment) {
      columns = increment.columnIndex();
    }
    return List.of(operation.getClass(), operation.table(), columns);
  }

  /** An update repeats the key for each value. */
  private static long estimateSizeBytes(RowOperation operation) {
    return estimateSizeBytes(Arrays.asList(operation.key().copyValues()))
            * (1 + operation.values().size())
        + estimateSizeBytes(operation.values().values());
  }

  private static long estimateSizeBytes(Collection<? extends @Nullable Object> values) {
    long sizeBytes = (long) VALUE_OVERHEAD_BYTES * values.size();
    for (Object value : values) {
      sizeBytes +=
          value instanceof byte[] bytes
              ? bytes.length
              : value instanceof String text ? text.length() : 0;
    }
    return sizeBytes;
  }
}
