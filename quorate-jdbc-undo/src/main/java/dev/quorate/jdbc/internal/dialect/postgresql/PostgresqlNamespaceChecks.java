package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.NamespaceChecks;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Asserts the role and the search path in a leading query. */
final class PostgresqlNamespaceChecks implements NamespaceChecks {
  /** Separates the role from the search path. No setting can contain it. */
  static final char SEPARATOR = '\0';

  private static final String FAILURE_TEXT = "quorate_namespace_check_failed";

  private record Query(String namespace, String sql) {}

  private volatile Query lastQuery = new Query("", "");

  @Override
  public String formatLeadingQuery(String namespace, @Nullable Duration idleTimeout) {
    Query query = lastQuery;
    if (!query.namespace.equals(namespace)) {
      int separatorIndex = namespace.indexOf(SEPARATOR);
      query =
          new Query(
              namespace,
              "SELECT CAST(CASE WHEN current_setting('role') = %s AND current_setting('search_path') = %s THEN 'true' ELSE '%s' END AS boolean)"
                  .formatted(
                      quoteString(namespace.substring(0, separatorIndex)),
                      quoteString(namespace.substring(separatorIndex + 1)),
                      FAILURE_TEXT));
      lastQuery = query;
    }
    return idleTimeout == null
        ? query.sql
        : query.sql
            + ", set_config('idle_in_transaction_session_timeout', '"
            + idleTimeout.toMillis()
            + "', true)";
  }

  @Override
  public boolean isFailure(SQLException failure) {
    return "22P02".equals(failure.getSQLState())
        && String.valueOf(failure.getMessage()).contains(FAILURE_TEXT);
  }

  /** Its meaning does not depend on {@code standard_conforming_strings}. */
  static String quoteString(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }
}
