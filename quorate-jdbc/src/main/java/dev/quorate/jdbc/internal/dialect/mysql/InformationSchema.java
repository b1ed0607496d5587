package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.support.Queries.RowMapper;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.sql.SQLWarning;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Queries the definitions of tables. If the session holds a metadata lock, MariaDB does not wait
 * for DDL on a table, but omits that table from the result and adds a warning.
 */
final class InformationSchema {
  /** ER_WARN_I_S_SKIPPED_TABLE. */
  private static final int SKIPPED_TABLE = 1684;

  /** The DDL may wait for a lock of this session. */
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(5);

  private InformationSchema() {}

  /**
   * Repeats {@code sql} until it omits no table, and fails as a lock timeout after {@link
   * #TIMEOUT}.
   */
  static <T> List<T> queryRows(
      Connection connection, String sql, RowMapper<T> mapper, String... parameters)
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
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }

  static List<String> queryStrings(Connection connection, String sql, String... parameters)
      throws SQLException {
    return queryRows(connection, sql, row -> row.getString(1), parameters);
  }

  private static @Nullable SQLWarning findSkippedTable(@Nullable SQLWarning firstWarning) {
    SQLWarning warning = firstWarning;
    while (warning != null && warning.getErrorCode() != SKIPPED_TABLE) {
      warning = warning.getNextWarning();
    }
    return warning;
  }
}
