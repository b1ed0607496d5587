package dev.quorate.jdbc.internal.product;

import dev.quorate.jdbc.internal.product.Queries.RowMapper;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Queries the definitions of tables. If the session holds a metadata lock, MariaDB does not wait
 * for DDL on a table, but omits that table from the result and adds a warning.
 */
public final class InformationSchema {
  /** ER_WARN_I_S_SKIPPED_TABLE. */
  private static final int SKIPPED_TABLE = 1684;

  /**
   * The errors that MariaDB turns into warnings while it omits a table: a lock wait timeout, a
   * deadlock, an interrupted query, an exceeded statement time and a killed connection.
   */
  private static final Set<Integer> OMISSION_CODES =
      Set.of(SKIPPED_TABLE, 1205, 1213, 1317, 1969, 1927);

  /** The DDL may wait for a lock of this session. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private InformationSchema() {}

  /**
   * Repeats {@code sql} until it omits no table, and fails as a lock timeout after {@link
   * #TIMEOUT}.
   */
  public static <T> List<T> queryRows(
      Connection connection, String sql, RowMapper<T> mapper, String... parameters)
      throws SQLException {
    return repeatQuery(connection, sql, mapper, null, parameters);
  }

  /**
   * Like {@link #queryRows}, for a query whose parameters are the schema and name of {@code table}.
   * It waits in the server, which detects a deadlock with the DDL.
   */
  public static <T> List<T> queryTable(
      Connection connection, String sql, RowMapper<T> mapper, TableName table) throws SQLException {
    return repeatQuery(connection, sql, mapper, table, table.schema(), table.name());
  }

  private static <T> List<T> repeatQuery(
      Connection connection,
      String sql,
      RowMapper<T> mapper,
      @Nullable TableName table,
      String... parameters)
      throws SQLException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setString(index + 1, parameters[index]);
      }
      while (true) {
        List<T> results = new ArrayList<>();
        try (ResultSet rows = statement.executeQuery()) {
          while (rows.next()) {
            results.add(mapper.mapRow(rows));
          }
        }
        SQLWarning warning = findSkippedTable(statement.getWarnings());
        if (warning == null) {
          return results;
        } else if (System.nanoTime() - deadlineNanos >= 0) {
          throw new SQLTransientException(
              warning.getMessage(), "HY000", MysqlErrors.LOCK_WAIT_TIMEOUT, warning);
        }
        if (table == null || !tryLockTable(connection, table)) {
          LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
      }
    }
  }

  public static List<String> queryStrings(Connection connection, String sql, String... parameters)
      throws SQLException {
    return queryRows(connection, sql, row -> row.getString(1), parameters);
  }

  /** Returns false if the table is missing, or the account may not read it. */
  private static boolean tryLockTable(Connection connection, TableName table) throws SQLException {
    try {
      Queries.executeSql(
          connection,
          "DO (SELECT 1 FROM %s WHERE FALSE)".formatted(MysqlCoreDialect.quoteTableName(table)));
      return true;
    } catch (SQLException failure) {
      FailureKind kind = MysqlErrors.classifyFailure(failure);
      if (kind == FailureKind.SCHEMA || "42000".equals(failure.getSQLState())) {
        return false;
      }
      throw failure;
    }
  }

  private static @Nullable SQLWarning findSkippedTable(@Nullable SQLWarning firstWarning) {
    SQLWarning warning = firstWarning;
    while (warning != null && !OMISSION_CODES.contains(warning.getErrorCode())) {
      warning = warning.getNextWarning();
    }
    return warning;
  }
}
