package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Runs catalog queries whose estimated cost would make the server compile them, for seconds. */
final class CatalogQueries {
  /**
   * The transaction may be the application's, so the setting is restored. In autocommit mode, some
   * driver properties give each statement its own transaction.
   */
  @SuppressWarnings("InlineFormatString")
  private static final String SCRIPT_FORMAT =
      """
      SELECT set_config('quorate.jit', current_setting('jit'), true), set_config('jit', 'off', true);
      %s;
      SELECT set_config('jit', COALESCE(NULLIF(current_setting('quorate.jit'), ''), current_setting('jit')), true)\
      """;

  private CatalogQueries() {}

  /** Like {@link Queries#queryRows}, with JIT compilation off. */
  static <T> List<T> queryRows(
      Connection connection, String sql, Queries.RowMapper<T> mapper, String... parameters)
      throws SQLException {
    return Queries.queryScript(connection, SCRIPT_FORMAT.formatted(sql), 1, mapper, parameters);
  }
}
