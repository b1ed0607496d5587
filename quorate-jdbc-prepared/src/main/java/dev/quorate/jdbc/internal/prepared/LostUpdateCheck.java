package dev.quorate.jdbc.internal.prepared;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a branch from replacing a value that another transaction has changed since the branch read
 * it. A lock of the application cannot prevent that, because it ends before the other write is
 * visible. It covers the shapes of {@link RowStatement}, and refuses only after a proof.
 * Thread-safe. See journal/decisions/jdbc/prepared-lost-updates.md.
 */
final class LostUpdateCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostUpdateCheck.class);
  private static final int MAX_ROW_COUNT = 1_000;

  private static final Set<String> CURSOR_MOVES =
      Set.of("next", "previous", "first", "last", "absolute", "relative");

  /** Their values are equal whether the driver has received them as text or in binary. */
  private static final Set<Integer> COMPARABLE_TYPES =
      Set.of(
          Types.BIT,
          Types.BOOLEAN,
          Types.TINYINT,
          Types.SMALLINT,
          Types.INTEGER,
          Types.BIGINT,
          Types.NUMERIC,
          Types.DECIMAL,
          Types.DOUBLE,
          Types.CHAR,
          Types.VARCHAR,
          Types.LONGVARCHAR,
          Types.DATE,
          Types.TIMESTAMP,
          Types.OTHER);

  /**
   * What the application has read of one row.
   *
   * @param values as text, by column; those of the query's conditions are only in {@code key}
   * @param writeCount the branch's number of writes before the query
   */
  private record Row(
      String table, Map<String, String> key, Map<String, String> values, int writeCount) {
    boolean hasKey(Map<String, String> expectedKey) {
      return expectedKey.entrySet().stream()
          .allMatch(
              entry ->
                  entry
                      .getValue()
                      .equals(values.getOrDefault(entry.getKey(), key.get(entry.getKey()))));
    }
  }

  private final PreparedResource resource;

  /** The latest is first. */
  private final Deque<Row> rows = new ArrayDeque<>(0);

  private int writeCount;
  private boolean isExposed;

  LostUpdateCheck(PreparedResource resource) {
    this.resource = resource;
  }

  /** Records the values that the application takes from the result of one query. */
  final class Recorder {
    private final BoundStatement query;
    private @Nullable Row row;
    private long moveCount;

    Recorder(BoundStatement query) {
      this.query = query;
    }

    /** Precedes each {@code call} of {@code result}. */
    void recordCall(ResultSet result, DriverCall call) {
      String name = call.method().getName();
      if (CURSOR_MOVES.contains(name)) {
        row = null;
        moveCount++;
      } else if (moveCount <= MAX_ROW_COUNT
          && name.startsWith("get")
          && call.arguments().length > 0) {
        try {
          Object column = call.getArgument(0);
          recordValue(
              result, column instanceof Integer index ? index : result.findColumn((String) column));
        } catch (SQLException | RuntimeException failure) {
          LOGGER.trace("A value is not recorded", failure); // The call itself may report it.
        }
      }
    }

    private void recordValue(ResultSet result, int index) throws SQLException {
      List<String> columns = query.shape().columns();
      String column =
          columns.contains("*")
              ? result.getMetaData().getColumnName(index)
              : columns.get(index - 1);
      if (column.isEmpty()
          || !COMPARABLE_TYPES.contains(result.getMetaData().getColumnType(index))) {
        return;
      }
      String text = formatValue(result.getObject(index));
      synchronized (LostUpdateCheck.this) {
        Row current = row;
        if (current == null) {
          current = new Row(query.formatTable(), query.formatKey(), new HashMap<>(), writeCount);
          row = current;
          rows.addFirst(current);
          if (rows.size() > MAX_ROW_COUNT) {
            rows.removeLast();
          }
        }
        current.values.put(RowStatement.normalizeName(column), text);
      }
    }
  }

  Recorder createRecorder(BoundStatement query) {
    return new Recorder(query);
  }

  /** Follows a statement that may have written. */
  synchronized void recordWrite() {
    writeCount++;
  }

  /** Notes that the application can write through the driver's own objects from now on. */
  synchronized void recordExposure() {
    isExposed = true;
  }

  /** Follows a rollback, after which a value that was read may no longer exist. */
  synchronized void forgetRows() {
    rows.clear();
  }

  /**
   * Precedes the execution of {@code sql} on the branch's connection.
   *
   * @param executions its recognized ones, of which a batch has several
   */
  void checkExecution(
      Connection connection, String sql, StatementEffects effects, List<BoundStatement> executions)
      throws SQLException {
    for (BoundStatement execution : executions) {
      if (execution.shape().isUpdate()) {
        checkUpdate(connection, execution);
      }
    }
    synchronized (this) {
      if (effects.changesSession()) {
        rows.clear();
      } else if (executions.isEmpty()
          && !rows.isEmpty()
          && effects.access() != StatementEffects.Access.WRITE) {
        // The application may get newer values from it, as from FOR UPDATE.
        String text = sql.toLowerCase(Locale.ROOT);
        rows.removeIf(row -> text.contains(row.table.replaceFirst(".*[/.]", "")));
      }
    }
  }

  private void checkUpdate(Connection connection, BoundStatement update) throws SQLException {
    List<String> columns = new ArrayList<>();
    List<String> readValues = new ArrayList<>();
    boolean hasWrittenSince = takeValues(update, columns, readValues);
    List<String> currentValues = columns.isEmpty() ? null : lockRow(connection, update, columns);
    if (currentValues != null
        && !currentValues.equals(readValues)
        && (!hasWrittenSince || isCommitted(update, columns, currentValues))) {
      throw BranchErrors.createConflict(
          "it would overwrite a row of %s that another transaction has changed since this one read it. In prepared mode, a lock of the application does not prevent that; use FOR UPDATE"
              .formatted(update.shape().table()));
    }
  }

  /**
   * Adds each column of {@code update} that the application has read, and its latest value. Returns
   * whether the branch has written since one of these reads.
   */
  private synchronized boolean takeValues(
      BoundStatement update, List<String> columns, List<String> readValues) {
    Map<String, String> key = rows.isEmpty() ? Map.of() : update.formatKey();
    if (key.isEmpty()) {
      return false;
    }
    String table = update.formatTable();
    boolean hasWrittenSince = isExposed;
    for (Row row : rows) {
      if (row.table.equals(table) && row.hasKey(key)) {
        for (String column : update.shape().columns()) {
          String value = row.values.remove(RowStatement.normalizeName(column));
          if (value != null && !columns.contains(column)) {
            columns.add(column);
            readValues.add(value);
            hasWrittenSince |= row.writeCount != writeCount;
          }
        }
      }
    }
    return hasWrittenSince;
  }

  /** Returns null unless the update has one row, which can be locked. */
  private @Nullable List<String> lockRow(
      Connection connection, BoundStatement update, List<String> columns) throws SQLException {
    PreparedDatabase database = resource.database();
    String lockClause = database.lockClausesByTable.get(update.formatTable());
    if (lockClause == null) {
      lockClause = database.dialect.findLockClause(connection, update.shape().table());
      database.lockClausesByTable.put(update.formatTable(), lockClause);
    }
    return lockClause.isEmpty()
        ? null
        : formatValues(update.queryRow(connection, columns, lockClause));
  }

  /** Tells another transaction's change from one of the branch itself, as by a trigger. */
  private boolean isCommitted(BoundStatement update, List<String> columns, List<String> values)
      throws SQLException {
    return new PreparedOutboxDatabase(resource)
        .readMetadata(
            other -> {
              SessionSettings settings = new SessionSettings(other, resource.database().dialect);
              try {
                settings.applySettings(update.settings());
                return values.equals(formatValues(update.queryRow(other, columns, "")));
              } catch (SQLException failure) {
                LOGGER.debug("The pool's role or schema cannot read the row", failure);
                return false;
              } finally {
                settings.restoreSettings();
              }
            });
  }

  private static @Nullable List<String> formatValues(@Nullable List<@Nullable Object> values) {
    return values == null ? null : values.stream().map(LostUpdateCheck::formatValue).toList();
  }

  /** Whether MySQL's drivers return a flag or a number can depend on the query's plan. */
  private static String formatValue(@Nullable Object value) {
    if (value instanceof Boolean flag) {
      return flag ? "1" : "0";
    }
    return value instanceof byte[] bytes ? HexFormat.of().formatHex(bytes) : String.valueOf(value);
  }
}
