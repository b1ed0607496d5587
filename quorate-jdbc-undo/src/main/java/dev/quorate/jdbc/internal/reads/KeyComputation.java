package dev.quorate.jdbc.internal.reads;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.catalog.AdditionMarks;
import dev.quorate.jdbc.internal.catalog.MarkFormat;
import dev.quorate.jdbc.internal.catalog.MarkedIndex;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Comparison;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.protocol.LockKey;
import java.lang.reflect.Array;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Turns table reads into keys, with the values of one execution. */
final class KeyComputation {
  /** A lookup with more combinations of values is not used. */
  static final int MAX_TUPLE_COUNT = 10_000;

  /** Bounds the round trips for key values that only the server can compute. */
  private static final int MAX_QUERY_COUNT = 32;

  private final @Nullable SessionSupplier sessions;
  private final Parameters parameters;
  private final @Nullable ReturnedValues returnedValues;
  private final ReadKeys keys = new ReadKeys();
  private int queryCount;
  private boolean omitsAdditions;

  KeyComputation(
      @Nullable SessionSupplier sessions,
      Parameters parameters,
      @Nullable ReturnedValues returnedValues) {
    this.sessions = sessions;
    this.parameters = parameters;
    this.returnedValues = returnedValues;
  }

  ReadKeys getKeys() {
    return keys;
  }

  void addReads(Dependencies dependencies) throws SQLException {
    String cause = dependencies.getUnknownCause();
    if (cause != null) {
      keys.addEveryWriter(cause);
    }
    for (TableRead read : dependencies.getReads()) {
      addRead(read);
    }
    dependencies.getLegacyDebitKeys().forEach(keys::addKey);
  }

  /** Makes the keys ignore the debits that also add to another column. */
  void omitAdditions() {
    omitsAdditions = true;
  }

  void addRead(TableRead read) throws SQLException {
    if (!tryAddLookups(read)) {
      addTable(read.table());
    }
  }

  void addTable(Table table) {
    keys.addTable(table);
    addAdditionKey(table, table.getMarkFormat().getTableKey());
  }

  /** Adds the counterpart of {@code key} for the debits that also add to another column. */
  private void addAdditionKey(Table table, ReadKey key) {
    if (!omitsAdditions && !table.getPolicy().debitedColumns().isEmpty()) {
      keys.addKey(AdditionMarks.convertKey(key));
    }
  }

  /** Adds nothing and returns false if only the table's mark covers {@code read}. */
  boolean tryAddLookups(TableRead read) throws SQLException {
    for (List<Lookup> alternative : read.alternatives()) {
      if (addLookups(alternative)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Adds the additions to a column, limited to the rows that {@code target} names by primary key.
   */
  void addAdditionRead(LockKey columnValue, @Nullable TableRead target) throws SQLException {
    for (List<Lookup> lookups : target == null ? List.<List<Lookup>>of() : target.alternatives()) {
      List<List<Object>> tuples =
          lookups.size() == 1 && lookups.get(0).index().getKind() == MarkedIndex.Kind.ROW_KEY
              ? computeTuples(lookups.get(0))
              : null;
      if (tuples != null) {
        for (List<Object> tuple : tuples) {
          LockKey rowKey = ((ReadKey.WriteLock) lookups.get(0).index().createReadKey(tuple)).key();
          keys.addKey(ReadKey.ofValue(MarkFormat.createRowAdditionValue(columnValue, rowKey)));
        }
        return;
      }
    }
    keys.addKey(ReadKey.ofValue(columnValue));
  }

  /** Returns whether {@code read} cannot find more than {@code rowCount} rows, in any state. */
  boolean isLimitedTo(TableRead read, long rowCount) throws SQLException {
    if (read.alternatives().isEmpty()) {
      return false;
    }
    long maxRowCount = 0;
    for (Lookup lookup : read.alternatives().get(0)) {
      maxRowCount += computeMaxRowCount(lookup);
    }
    return maxRowCount <= Math.min(rowCount, Integer.MAX_VALUE - 1);
  }

  /** Returns {@link Integer#MAX_VALUE} if there is no bound. */
  private long computeMaxRowCount(Lookup lookup) throws SQLException {
    long rowCount = lookup.index().isUnique() ? 1 : Integer.MAX_VALUE;
    for (int position = 0; position < lookup.values().size(); position++) {
      Collection<Object> values = findValues(lookup.values().get(position));
      if (values == null) {
        return Integer.MAX_VALUE;
      }
      Comparison comparison = getComparison(lookup, position);
      for (Object value : values) {
        if (!canQuery(comparison, value) && comparison.converter().convertValue(value) == null) {
          return Integer.MAX_VALUE;
        }
      }
      rowCount = Math.min(rowCount * values.size(), Integer.MAX_VALUE);
    }
    return rowCount;
  }

  /** Adds nothing and returns false if a value is unknown. */
  private boolean addLookups(List<Lookup> lookups) throws SQLException {
    List<List<List<Object>>> tupleLists = new ArrayList<>(lookups.size());
    for (Lookup lookup : lookups) {
      List<List<Object>> tuples = computeTuples(lookup);
      if (tuples == null) {
        return false;
      }
      tupleLists.add(tuples);
    }
    for (int index = 0; index < lookups.size(); index++) {
      for (List<Object> tuple : tupleLists.get(index)) {
        addKeys(lookups.get(index), tuple);
      }
    }
    return true;
  }

  private void addKeys(Lookup lookup, List<Object> tuple) {
    Table table = lookup.table();
    MarkedIndex index = lookup.index();
    if (lookup.testsExistence()) {
      keys.addKey(index.createExistenceKey(tuple));
      return;
    }
    boolean usesMarks = index.getKind() != MarkedIndex.Kind.ROW_KEY;
    keys.addKey(index.createReadKey(tuple));
    if (usesMarks) {
      keys.addKey(table.getMarkFormat().getIncompleteTableKey());
      addAdditionKey(table, index.createReadKey(tuple));
      addAdditionKey(table, table.getMarkFormat().getIncompleteTableKey());
    }
    keys.addFormerDebits(table);
    if (!table.getPolicy().debitedColumns().isEmpty()) {
      keys.addDebitKey(table.getName(), index.createDebitReadKey(tuple));
      if (usesMarks) {
        table
            .getMarkFormat()
            .getIncompleteDebitKeys()
            .forEach(key -> keys.addDebitKey(table.getName(), key));
      } else if (!omitsAdditions) {
        keys.addKey(index.createAdditionReadKey(tuple));
      }
    }
  }

  /** Returns every combination of key values, or null. */
  private @Nullable List<List<Object>> computeTuples(Lookup lookup) throws SQLException {
    List<List<Object>> tuples = List.of(List.of());
    for (int position = 0; position < lookup.values().size(); position++) {
      Collection<Object> values = findValues(lookup.values().get(position));
      if (values == null || (long) tuples.size() * values.size() > MAX_TUPLE_COUNT) {
        return null;
      }
      List<List<Object>> extended = new ArrayList<>(tuples.size() * values.size());
      for (Object value : values) {
        Object keyValue = computeKeyValue(getComparison(lookup, position), value);
        if (keyValue == null) {
          return null;
        }
        for (List<Object> prefix : tuples) {
          List<Object> tuple = new ArrayList<>(position + 1);
          tuple.addAll(prefix);
          tuple.add(keyValue);
          extended.add(tuple);
        }
      }
      tuples = extended;
    }
    return tuples;
  }

  /** Returns null if the values are unknown. NULL is omitted, because it equals nothing. */
  private @Nullable Collection<Object> findValues(ValueSource source) throws SQLException {
    if (source instanceof ValueSource.Operands list) {
      List<Object> values = new ArrayList<>(list.operands().size());
      for (Operand operand : list.operands()) {
        Object value = parameters.evaluateOperand(operand);
        if (list.conversionTest().test(value)) {
          return null;
        } else if (value != null) {
          values.add(value);
        }
      }
      return values;
    } else if (source instanceof ValueSource.ArrayElements array) {
      return listElements(parameters.getArgument(array.parameterIndex()).value());
    } else if (returnedValues == null) {
      return null;
    } else if (source instanceof ValueSource.ResultValues result) {
      return returnedValues.findValues(result.column(), result.needsAllRows());
    }
    ValueSource.SingleResultValue single = (ValueSource.SingleResultValue) source;
    Collection<Object> values = returnedValues.findValues(single.column(), false);
    return values == null || values.isEmpty() || computeMaxRowCount(single.anchor()) > 1
        ? null
        : values;
  }

  private static @Nullable List<Object> listElements(@Nullable Object parameter) {
    Object array;
    try {
      array = parameter instanceof java.sql.Array sqlArray ? sqlArray.getArray() : parameter;
    } catch (SQLException freed) {
      return null;
    }
    if (array == null || !array.getClass().isArray()) {
      return null;
    }
    List<Object> elements = new ArrayList<>();
    for (int index = 0; index < Array.getLength(array); index++) {
      Object element = Parameters.normalizeValue(Array.get(array, index));
      if (element != null) {
        elements.add(element);
      }
    }
    return elements;
  }

  private @Nullable Object computeKeyValue(Comparison comparison, Object value)
      throws SQLException {
    Object keyValue = comparison.converter().convertValue(value);
    if (keyValue != null
        || sessions == null
        || !canQuery(comparison, value)
        || ++queryCount > MAX_QUERY_COUNT) {
      return keyValue;
    }
    try {
      return Queries.queryRows(
              sessions.getSession().getConnection(),
              requireNonNull(comparison.keyQuery()),
              row -> Optional.ofNullable(row.getObject(1)),
              value.toString())
          .get(0)
          .filter(result -> result instanceof Long || result instanceof byte[])
          .orElse(null);
    } catch (SQLException failure) {
      if (isTransactionAborted(failure)) {
        return null;
      }
      throw failure;
    }
  }

  /** Returns whether a query has failed because an earlier error has aborted its transaction. */
  static boolean isTransactionAborted(SQLException failure) {
    return "25P02".equals(failure.getSQLState());
  }

  private static boolean canQuery(Comparison comparison, Object value) {
    return comparison.keyQuery() != null && value instanceof String;
  }

  private static Comparison getComparison(Lookup lookup, int position) {
    return requireNonNull(
        lookup.table().findComparison(lookup.index().getColumns().getIndex(position)));
  }
}
