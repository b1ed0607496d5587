package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A function, a procedure or a trigger.
 *
 * @param catalogText its body in {@code information_schema}; null if the account may not see it
 * @param sqlMode the mode under which it was created, and under which it runs
 * @param validitySql see {@link SqlBody}
 */
record MysqlDefinition(
    String type,
    String schema,
    String name,
    @Nullable String catalogText,
    String sqlMode,
    @Nullable String validitySql) {
  private static final Pattern HEADER =
      Pattern.compile("(?is)CREATE\\b.*?\\b(FOR\\s+EACH\\s+ROW|(FUNCTION|PROCEDURE) [^(]*)");

  /** MySQL's catalog drops the escapes of string literals, which moves their ends. */
  SqlBody readBody(Connection connection, ServerSettings settings) throws SQLException {
    String text = catalogText;
    if (text != null && !settings.isMariadb() && (text.contains("'") || text.contains("\""))) {
      String sql =
          "SHOW CREATE " + type + " " + MysqlDialect.quoteTableName(new TableName(schema, name));
      text =
          Queries.queryRows(connection, sql, row -> Optional.ofNullable(row.getString(3)))
              .get(0)
              .map(definition -> HEADER.matcher(definition).replaceFirst(""))
              .orElse(null);
    }
    return new SqlBody(
        text != null && settings.canParseBody(text, sqlMode) ? text : null,
        List.of(schema),
        validitySql);
  }

  /** Maps a row with the schema, the name, the query and the query's hash of a view. */
  static SqlBody mapView(ResultSet row, ServerSettings settings) throws SQLException {
    String query = row.getString(3);
    String validitySql =
        ("EXISTS (SELECT 1 FROM information_schema.views WHERE table_schema = %s"
                + " AND table_name = %s AND SHA2(view_definition, 256) = '%s')")
            .formatted(
                settings.quoteString(row.getString(1)),
                settings.quoteString(row.getString(2)),
                row.getString(4));
    return new SqlBody(query, List.of(row.getString(1)), query == null ? null : validitySql);
  }
}
