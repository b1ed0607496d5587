package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.SqlBody;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A function, a procedure or a trigger.
 *
 * @param catalogText its body in {@code information_schema}; null if the account may not see it
 */
record MysqlDefinition(String type, String schema, String name, @Nullable String catalogText) {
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
    return new SqlBody(text, List.of(schema));
  }
}
