package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.support.Numbers;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import dev.quorate.jdbc.internal.undo.Change;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/** Gives several inserts the effect of a single statement on {@code LAST_INSERT_ID()}. */
final class LastInsertId {
  /** Runs one part of a statement. */
  @FunctionalInterface
  interface PartExecutor<T> {
    WriteResult executePart(T part) throws SQLException;
  }

  private LastInsertId() {}

  /** Each of {@code parts} reads the initial value, and the first new value remains. */
  static <T> List<WriteResult> executeAsOneStatement(
      Capture capture, Table table, List<T> parts, PartExecutor<T> executor) throws SQLException {
    Session session = capture.getSession();
    boolean mayChange =
        parts.size() > 1
            && session.getDialect().hasDiagnosticsArea()
            && InsertedRowFinder.findCounterColumn(table) >= 0;
    BigDecimal initialValue = mayChange ? readValue(session) : BigDecimal.ZERO;
    Object firstValue = null;
    List<WriteResult> results = new ArrayList<>(parts.size());
    for (T part : parts) {
      int firstChangeIndex = capture.getChanges().size();
      results.add(executor.executePart(part));
      BigDecimal value = mayChange ? readValue(session) : initialValue;
      // A generated key can equal the initial value, which is usually the key of another table.
      if (value.compareTo(initialValue) != 0
          || (mayChange && hasInsertedKey(capture, firstChangeIndex, table, value))) {
        firstValue = firstValue == null ? value : firstValue;
        assignValue(session, initialValue);
      }
    }
    if (firstValue != null) {
      assignValue(session, firstValue);
    }
    return results;
  }

  /** Returns the {@code results} of a batch whose replay sets the current value only at its end. */
  static List<WriteResult> deferToLastEntry(Session session, List<WriteResult> results)
      throws SQLException {
    Long value = readValue(session).longValue();
    List<WriteResult> deferred = new ArrayList<>(results);
    for (int index = results.size() - 1; index >= 0; index--) {
      WriteResult result = results.get(index);
      if (!result.counterValues().isEmpty()) {
        deferred.set(
            index,
            new WriteResult(result.updateCount(), result.rows(), result.counterValues(), value));
        value = null;
      }
    }
    return deferred;
  }

  static void assignValue(Session session, Object value) throws SQLException {
    session.executeUpdate(
        new SqlBuilder("DO LAST_INSERT_ID(?)")
            .addBinding((statement, index) -> statement.setObject(index, value)));
  }

  private static BigDecimal readValue(Session session) throws SQLException {
    return new BigDecimal(Queries.queryString(session.getConnection(), "SELECT LAST_INSERT_ID()"));
  }

  private static boolean hasInsertedKey(
      Capture capture, int firstChangeIndex, Table table, BigDecimal key) {
    String counterName = table.getColumn(InsertedRowFinder.findCounterColumn(table)).name();
    int position = table.getStoredColumns().getNames().indexOf(counterName);
    return capture.getChanges().subList(firstChangeIndex, capture.getChanges().size()).stream()
        .anyMatch(
            change ->
                change instanceof Change.RowChange row
                    && row.before() == null
                    && row.after() != null
                    && Numbers.narrowToLong(key).equals(row.after().getValue(position)));
  }
}
