package dev.quorate.jdbc.internal.capture;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.session.StaleSchemaException;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Equality;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs updates or deletes that each name one row by a unique key as the driver's own batch. Queries
 * of many rows precede it, and follow it unless the parameters determine the new rows.
 */
final class ModificationBatch {
  private record Entry(Parameters parameters, Tuple before) {}

  private final Plan.Write plan;
  private final Modification statement;
  private final Assignments assignments;
  private final Table table;
  private final Map<Integer, Operand> operandsByColumn = new HashMap<>();
  private final @Nullable ColumnList key;

  ModificationBatch(Plan.Write plan, Modification statement, Assignments assignments) {
    this.plan = plan;
    this.statement = statement;
    this.assignments = assignments;
    table = plan.getTable();
    for (Equality equality : statement.selection().equalities()) {
      if (equality.values().size() == 1) {
        operandsByColumn.put(table.findColumn(equality.column().name()), equality.values().get(0));
      }
    }
    key =
        Stream.concat(
                Stream.of(table.getKey()),
                table.getMetadata().uniqueKeys().stream().map(table::createColumnList))
            .filter(
                columns ->
                    isUnchanged(columns)
                        && columns.streamIndexes().allMatch(operandsByColumn::containsKey))
            .findFirst()
            .orElse(null);
  }

  /** Returns null, without any effect, if an entry can change another row than the one it names. */
  @Nullable List<WriteResult> executeBatch(Capture capture, List<Parameters> entries)
      throws SQLException {
    if (key == null
        || !isUnchanged(table.getKey())
        || !statement.returningList().isEmpty()
        || (statement.kind() == WriteKind.DELETE
            && table.getChildKeys().stream()
                .anyMatch(child -> child.deleteAction() != ForeignKey.Action.RESTRICT))) {
      return null;
    }
    List<WriteResult> results = new ArrayList<>(entries.size());
    while (results.size() < entries.size()) {
      executeDistinctRows(capture, key, entries.subList(results.size(), entries.size()), results);
    }
    return results;
  }

  private boolean isUnchanged(ColumnList columns) {
    return DriverBatches.keepsKey(table, columns)
        && columns
            .streamIndexes()
            .noneMatch(
                index ->
                    assignments.getValues().containsKey(index)
                        || table.getColumn(index).hasTrait(Column.Trait.GENERATED));
  }

  /** Runs the first of {@code entries}, and the following ones until a row is unknown or recurs. */
  private void executeDistinctRows(
      Capture capture, ColumnList columns, List<Parameters> entries, List<WriteResult> results)
      throws SQLException {
    Map<Tuple, Tuple> keysByIdentity = new LinkedHashMap<>();
    for (Parameters parameters : entries) {
      Tuple values = computeKey(columns, parameters);
      Tuple identity = computeIdentity(columns, values);
      if (identity == null || keysByIdentity.putIfAbsent(identity, values) != null) {
        break;
      }
    }
    if (keysByIdentity.size() < DriverBatches.MIN_ENTRY_COUNT) {
      results.add(plan.execute(capture, entries.get(0), KeyRequest.NONE));
      return;
    }
    Session session = capture.getSession();
    Map<@Nullable Tuple, Tuple> images = new HashMap<>();
    for (Tuple image :
        table.readRows(
            session,
            columns,
            columns,
            List.copyOf(keysByIdentity.values()),
            session.getDialect().getLockingClause(null))) {
      images.put(computeIdentity(columns, columns.selectValues(image)), image);
    }
    List<Entry> pending = new ArrayList<>();
    Iterator<Parameters> remaining = entries.iterator();
    for (Tuple identity : keysByIdentity.keySet()) {
      Tuple before = images.get(identity);
      if (before != null) {
        pending.add(new Entry(remaining.next(), before));
      } else {
        // A missing row is not locked, so another transaction may insert it.
        sendEntries(capture, pending, results);
        results.add(plan.execute(capture, remaining.next(), KeyRequest.NONE));
      }
    }
    sendEntries(capture, pending, results);
  }

  private Tuple computeKey(ColumnList columns, Parameters parameters) throws SQLException {
    @Nullable Object[] values = new Object[columns.size()];
    for (int position = 0; position < values.length; position++) {
      int columnIndex = columns.getIndex(position);
      Object value = parameters.evaluateOperand(requireNonNull(operandsByColumn.get(columnIndex)));
      values[position] = DriverBatches.convertForLookup(table, columnIndex, value);
    }
    return new Tuple(values);
  }

  /** Returns what all keys that equal {@code keyValues} share, or null if that is unknown. */
  private @Nullable Tuple computeIdentity(ColumnList columns, Tuple keyValues) {
    @Nullable Object[] values = keyValues.copyValues();
    for (int position = 0; position < values.length; position++) {
      int columnIndex = columns.getIndex(position);
      if (values[position] instanceof String text && DriverBatches.isCollated(table, columnIndex)) {
        values[position] =
            requireNonNull(table.findComparison(columnIndex)).converter().convertValue(text);
      }
      if (values[position] instanceof String text) {
        values[position] = text.stripTrailing(); // Some binary collations ignore trailing spaces.
      } else if (values[position] == null || Parameters.UNKNOWN_VALUE.equals(values[position])) {
        return null;
      }
    }
    return new Tuple(values);
  }

  /** Runs and clears {@code entries}, whose rows are locked. */
  private void sendEntries(Capture capture, List<Entry> entries, List<WriteResult> results)
      throws SQLException {
    if (entries.isEmpty()) {
      return;
    }
    List<SqlBuilder> writes = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      writes.add(
          new SqlBuilder("")
              .appendFragment("", statement.head(), entry.parameters)
              .appendFragment(" WHERE ", statement.selection().predicate(), entry.parameters)
              .appendFragment(" ", statement.selection().limitClause(), entry.parameters));
    }
    List<Integer> counts = DriverBatches.sendBatch(capture, writes, null).updateCounts();
    Map<Tuple, Tuple> afterImages = findAfterImages(capture, entries, counts);
    for (int index = 0; index < entries.size(); index++) {
      Tuple before = entries.get(index).before;
      Tuple after = afterImages.get(table.getKey().selectValues(before));
      int count = before.equals(after) ? counts.get(index) : Math.max(1, counts.get(index));
      if (count > 1) {
        throw new StaleSchemaException(table.getName());
      } else if (after != null) {
        RowSets.checkCascadingColumns(table, before, after);
      }
      capture.beginStatement();
      capture.recordRow(table, before, after);
      capture.countWrittenRows(count);
      results.add(new WriteResult(count, null));
    }
    entries.clear();
  }

  /** Returns the remaining rows of {@code entries} by the table's key. */
  private Map<Tuple, Tuple> findAfterImages(
      Capture capture, List<Entry> entries, List<Integer> counts) throws SQLException {
    List<Tuple> images = new ArrayList<>(entries.size());
    List<Tuple> unknownKeys = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      List<Tuple> before = List.of(entries.get(index).before);
      List<Tuple> after =
          switch (counts.get(index)) {
            case 0 -> before;
            case 1 ->
                statement.kind() == WriteKind.DELETE
                    ? List.of()
                    : assignments.computeAfterImages(before, entries.get(index).parameters);
            default -> null;
          };
      if (after == null) {
        unknownKeys.addAll(table.selectKeys(before));
      } else {
        images.addAll(after);
      }
    }
    images.addAll(table.lockRows(capture.getSession(), unknownKeys));
    return table.indexImages(images);
  }
}
