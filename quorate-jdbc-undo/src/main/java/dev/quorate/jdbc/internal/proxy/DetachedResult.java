package dev.quorate.jdbc.internal.proxy;

import dev.quorate.jdbc.internal.reads.ResultUsage;
import dev.quorate.jdbc.internal.reads.ResultUsage.Getter;
import dev.quorate.jdbc.internal.session.BufferedRows;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import dev.quorate.jdbc.internal.transaction.ReceivedColumns;
import java.lang.reflect.Method;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A copy of a small result that needs no connection. It has the driver's own metadata, and the
 * driver's answers to the getters that the application has called on earlier results of the query.
 * Any other call gets the answer of a {@link BufferedResultSet}. See
 * journal/decisions/reads/early-release.md.
 */
final class DetachedResult extends JdbcProxy {
  private static final int MAX_VALUE_COUNT = 1_024;
  private static final int MAX_TEXT_LENGTH = 64 << 10;

  /** The methods besides column getters whose answers do not depend on the driver. */
  private static final Set<String> SUPPORTED_METHODS =
      Set.of("next", "wasNull", "close", "isClosed", "getMetaData", "getStatement", "getType");

  private record Answer(@Nullable Object value, boolean wasNull) {}

  private final Map<Getter, Integer> indexesByGetter;
  private final List<Answer[]> rows;
  private final ResultSetMetaData metadata;
  private final BufferedResultSet fallback;
  private int rowIndex = -1;

  /** Null if {@link #fallback} has answered the last getter. */
  private @Nullable Answer lastAnswer;

  private DetachedResult(
      Map<Getter, Integer> indexesByGetter,
      List<Answer[]> rows,
      ResultSetMetaData metadata,
      BufferedResultSet fallback) {
    this.indexesByGetter = indexesByGetter;
    this.rows = rows;
    this.metadata = metadata;
    this.fallback = fallback;
  }

  /** Adds a call of the application on a result to {@code usage}. */
  static void recordCall(ResultUsage usage, Method method, Arguments arguments) {
    Getter getter = findGetter(method, arguments);
    if (getter != null) {
      usage.recordGetter(getter);
    } else if (!SUPPORTED_METHODS.contains(method.getName())) {
      usage.recordUnsupportedUse();
    }
  }

  /**
   * Consumes the scrollable {@code source}. Returns null if it is large, or has a value that cannot
   * be copied.
   */
  static @Nullable ResultSet tryCopyRows(
      ResultSet source, ResultUsage usage, Statement statement, SessionSupplier sessions)
      throws SQLException {
    Map<Getter, Integer> indexesByGetter = usage.getIndexesByGetter();
    // This also loads all that pgJDBC's metadata would otherwise query on its connection later.
    BufferedRows cells = BufferedRows.describeColumns(source, 1);
    int maxRowCount = MAX_VALUE_COUNT / Math.max(cells.columns().size(), indexesByGetter.size());
    if (source.absolute(maxRowCount + 1)) {
      return null;
    }
    source.beforeFirst();
    List<Answer[]> rows = new ArrayList<>(1);
    long textLength = 0;
    while (source.next()) {
      Answer[] answers = readAnswers(source, indexesByGetter);
      if (answers == null || !tryAddRow(cells, source)) {
        usage.recordUnsupportedUse();
        return null;
      }
      rows.add(answers);
      for (BufferedRows.Cell cell : cells.rows().get(rows.size() - 1)) {
        textLength += cell.text() == null ? 0 : cell.text().length();
      }
      if (textLength > MAX_TEXT_LENGTH) {
        return null;
      }
    }
    BufferedResultSet fallback =
        new BufferedResultSet(cells, statement, sessions, new ReceivedColumns());
    return new DetachedResult(indexesByGetter, rows, source.getMetaData(), fallback)
        .createProxy(ResultSet.class);
  }

  @Override
  @Nullable LogicalConnection findConnection() {
    return fallback.findConnection();
  }

  @Override
  @Nullable Object handleCall(Object proxy, Method method, Arguments arguments)
      throws SQLException {
    Getter getter = findGetter(method, arguments);
    Integer index = getter == null ? null : indexesByGetter.get(getter);
    if (index != null && rowIndex >= 0 && rowIndex < rows.size()) {
      lastAnswer = rows.get(rowIndex)[index];
      return ParameterCopies.copyValue(lastAnswer.value);
    } else if (method.getName().equals("getMetaData")) {
      return metadata;
    } else if (method.getName().equals("wasNull") && lastAnswer != null) {
      return lastAnswer.wasNull;
    }
    Object result = fallback.handleCall(proxy, method, arguments);
    rowIndex = fallback.getRowIndex();
    lastAnswer = method.getName().startsWith("get") && arguments.size() > 0 ? null : lastAnswer;
    return result;
  }

  private static @Nullable Getter findGetter(Method method, Arguments arguments) {
    Object column = arguments.size() == 0 ? null : arguments.getValue(0);
    if (column == null || !method.getName().startsWith("get")) {
      return null;
    } else if (arguments.size() == 1) {
      return new Getter(method, column, null);
    }
    return arguments.getValue(1) instanceof Class<?> type ? new Getter(method, column, type) : null;
  }

  /**
   * Returns null if a getter fails on the current row, or returns a value that cannot be copied.
   */
  private static Answer @Nullable [] readAnswers(
      ResultSet row, Map<Getter, Integer> indexesByGetter) {
    Answer[] answers = new Answer[indexesByGetter.size()];
    for (Map.Entry<Getter, Integer> entry : indexesByGetter.entrySet()) {
      Getter getter = entry.getKey();
      Object[] values =
          getter.type() == null
              ? new Object[] {getter.column()}
              : new Object[] {getter.column(), getter.type()};
      try {
        Object value = callDelegate(row, getter.method(), new Arguments(values));
        if (!isSelfContained(value)) {
          return null;
        }
        answers[entry.getValue()] = new Answer(value, row.wasNull());
      } catch (SQLException | RuntimeException unconvertible) {
        return null;
      }
    }
    return answers;
  }

  /** Returns false if the driver cannot convert a value of the current row, such as a zero date. */
  private static boolean tryAddRow(BufferedRows cells, ResultSet row) {
    try {
      cells.addCurrentRow(row, 1);
      return true;
    } catch (SQLException | RuntimeException unconvertible) {
      return false;
    }
  }

  private static boolean isSelfContained(@Nullable Object value) {
    return value == null
        || value instanceof String
        || value instanceof Number
        || value instanceof Boolean
        || value instanceof UUID
        || value instanceof TemporalAccessor
        || value instanceof Date
        || value instanceof byte[];
  }
}
