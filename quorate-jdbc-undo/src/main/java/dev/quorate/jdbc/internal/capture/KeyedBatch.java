package dev.quorate.jdbc.internal.capture;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.sql.Operand;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs writes that each name one row by a unique key as the driver's own batch. Queries of many
 * rows precede it, and follow it unless the parameters determine the new rows.
 *
 * @param operands the values of {@code key}, by column index
 */
record KeyedBatch(KeyedWrite plan, Table table, ColumnList key, Map<Integer, Operand> operands) {
  /** An update, a delete or an upsert. */
  interface KeyedWrite extends Plan.Write {
    /** Returns the same text for every entry, or null to run this one alone. */
    @Nullable SqlBuilder composeEntry(Parameters parameters, @Nullable Tuple lockedRow)
        throws SQLException;

    /** Returns what an entry that counts one row leaves of it; null if only the database knows. */
    default @Nullable List<Tuple> predictRemainingRows(Parameters parameters, Tuple before)
        throws SQLException {
      return null;
    }
  }

  private record Entry(
      Parameters parameters,
      Tuple keyValues,
      Tuple identity,
      @Nullable Tuple before,
      SqlBuilder sql) {}

  /**
   * Returns null unless {@code operands} cover a unique key, and no key that identifies a row
   * changes.
   */
  static @Nullable KeyedBatch createBatch(
      KeyedWrite plan, Map<Integer, Operand> operands, Assignments assignments) {
    Table table = plan.getTable();
    if (!table.getPolicy().checkedBounds().isEmpty()) {
      return null; // Each entry needs its own check of the lower bounds.
    }
    Predicate<ColumnList> isUnchanged =
        columns ->
            DriverBatches.keepsKey(table, columns)
                && columns
                    .streamIndexes()
                    .noneMatch(
                        index ->
                            assignments.getValues().containsKey(index)
                                || table.getColumn(index).hasTrait(Column.Trait.GENERATED));
    return Stream.concat(
            Stream.of(table.getKey()),
            table.getMetadata().uniqueKeys().stream().map(table::createColumnList))
        .filter(columns -> columns.streamIndexes().allMatch(operands::containsKey))
        .filter(columns -> isUnchanged.test(columns) && isUnchanged.test(table.getKey()))
        .map(columns -> new KeyedBatch(plan, table, columns, operands))
        .findFirst()
        .orElse(null);
  }

  List<WriteResult> executeBatch(Capture capture, List<Parameters> entries) throws SQLException {
    List<WriteResult> results = new ArrayList<>(entries.size());
    while (results.size() < entries.size()) {
      executeDistinctRows(capture, entries.subList(results.size(), entries.size()), results);
    }
    return results;
  }

  /** Runs the first of {@code entries}, and the following ones until a row is unknown or recurs. */
  private void executeDistinctRows(
      Capture capture, List<Parameters> entries, List<WriteResult> results) throws SQLException {
    Map<Tuple, Tuple> keysByIdentity = new LinkedHashMap<>();
    for (Parameters parameters : entries) {
      Tuple values = computeKey(parameters);
      Tuple identity = computeIdentity(values);
      if (identity == null || keysByIdentity.putIfAbsent(identity, values) != null) {
        break;
      }
    }
    if (keysByIdentity.size() < DriverBatches.MIN_ENTRY_COUNT) {
      results.add(plan.execute(capture, entries.get(0), KeyRequest.NONE));
      return;
    }
    Map<@Nullable Tuple, Tuple> images = lockRows(capture, List.copyOf(keysByIdentity.values()));
    List<Entry> pending = new ArrayList<>();
    Iterator<Parameters> remaining = entries.iterator();
    for (Map.Entry<Tuple, Tuple> row : keysByIdentity.entrySet()) {
      Parameters parameters = remaining.next();
      Tuple before = images.get(row.getKey());
      // An image without an identity may be the row of any entry that lacks one.
      SqlBuilder sql =
          before == null && images.containsKey(null) ? null : plan.composeEntry(parameters, before);
      if (sql != null) {
        pending.add(new Entry(parameters, row.getValue(), row.getKey(), before, sql));
      } else {
        sendEntries(capture, pending, results);
        results.add(plan.execute(capture, parameters, KeyRequest.NONE));
      }
    }
    sendEntries(capture, pending, results);
  }

  /** Returns the rows with {@code keys} by their identities. */
  private Map<@Nullable Tuple, Tuple> lockRows(Capture capture, List<Tuple> keys)
      throws SQLException {
    Session session = capture.getSession();
    Map<@Nullable Tuple, Tuple> images = new HashMap<>();
    for (Tuple image :
        table.readRows(session, key, key, keys, session.getDialect().getLockingClause(null))) {
      images.put(computeIdentity(key.selectValues(image)), image);
    }
    return images;
  }

  private Tuple computeKey(Parameters parameters) throws SQLException {
    @Nullable Object[] values = new Object[key.size()];
    for (int position = 0; position < values.length; position++) {
      int columnIndex = key.getIndex(position);
      Object value = parameters.evaluateOperand(requireNonNull(operands.get(columnIndex)));
      values[position] = DriverBatches.convertForLookup(table, columnIndex, value);
    }
    return new Tuple(values);
  }

  /** Returns what all keys that equal {@code keyValues} share, or null if that is unknown. */
  private @Nullable Tuple computeIdentity(Tuple keyValues) {
    @Nullable Object[] values = keyValues.copyValues();
    for (int position = 0; position < values.length; position++) {
      int columnIndex = key.getIndex(position);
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

  /** Runs and clears {@code entries}. Each is one statement of the undo record. */
  private void sendEntries(Capture capture, List<Entry> entries, List<WriteResult> results)
      throws SQLException {
    if (entries.isEmpty()) {
      return;
    }
    List<Integer> counts =
        DriverBatches.sendBatch(capture, table, entries.stream().map(Entry::sql).toList(), null)
            .updateCounts();
    Map<@Nullable Tuple, Tuple> afterImages = findAfterImages(capture, entries, counts);
    for (int index = 0; index < entries.size(); index++) {
      Tuple before = entries.get(index).before;
      Tuple after = afterImages.get(entries.get(index).identity);
      if (before == null && (after == null || counts.get(index) == 0)) {
        throw ConcurrentInsertException.forTable(table);
      } else if (before != null && after != null) {
        RowSets.checkCascadingColumns(table, before, after);
      }
      int count =
          Objects.equals(before, after) ? counts.get(index) : Math.max(1, counts.get(index));
      capture.beginStatement();
      capture.recordRow(table, before, after);
      capture.countWrittenRows(Math.min(1, count));
      results.add(new WriteResult(count, null));
    }
    entries.clear();
  }

  private Map<@Nullable Tuple, Tuple> findAfterImages(
      Capture capture, List<Entry> entries, List<Integer> counts) throws SQLException {
    Map<@Nullable Tuple, Tuple> images = new HashMap<>();
    List<Tuple> unknownKeys = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      List<Tuple> after =
          entry.before == null
              ? null
              : switch (counts.get(index)) {
                case 0 -> List.of(entry.before);
                case 1 -> plan.predictRemainingRows(entry.parameters, entry.before);
                default -> null;
              };
      if (after == null) {
        unknownKeys.add(entry.keyValues);
      } else {
        after.forEach(image -> images.put(entry.identity, image));
      }
    }
    images.putAll(lockRows(capture, unknownKeys));
    return images;
  }
}
