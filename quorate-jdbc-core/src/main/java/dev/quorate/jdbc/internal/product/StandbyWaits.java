package dev.quorate.jdbc.internal.product;

import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.sql.SQLWarning;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;

/**
 * PostgreSQL answers a commit with success and a warning if its wait for the synchronous standby is
 * cancelled, as by a query timeout. A failover can lose that commit, so its outcome is unknown.
 */
public final class StandbyWaits {
  private StandbyWaits() {}

  /** Runs {@code sql}, which commits or prepares a transaction of PostgreSQL. */
  public static void executeCommit(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      checkWarnings(statement.getWarnings());
    }
  }

  /** Fails if {@code statement} has committed without the standby. */
  public static void checkStatement(Statement statement) throws SQLException {
    // The other drivers can need a round trip for their warnings.
    if (statement.getConnection().getMetaData().getDatabaseProductName().equals("PostgreSQL")) {
      checkWarnings(statement.getWarnings());
    }
  }

  /** Like {@link #checkStatement}, for the warnings of a statement or connection of pgJDBC. */
  public static void checkWarnings(@Nullable SQLWarning first) throws SQLException {
    for (SQLWarning warning = first; warning != null; warning = warning.getNextWarning()) {
      if (isCancelledWait(warning)) {
        throw new SQLTransientConnectionException(
            "The commit's wait for the synchronous standby was cancelled, so a failover can lose it",
            "08007",
            warning);
      }
    }
  }

  /** The warning has no SQLSTATE of its own, and its text depends on the server's language. */
  private static boolean isCancelledWait(SQLWarning warning) {
    try {
      Object message = warning.getClass().getMethod("getServerErrorMessage").invoke(warning);
      return "SyncRepWaitForLSN".equals(message.getClass().getMethod("getRoutine").invoke(message));
    } catch (ReflectiveOperationException notFromServer) {
      return false;
    }
  }
}
