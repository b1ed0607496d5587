package dev.quorate.jdbc.internal.migration;

import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;

/**
 * What determines the lock keys of the rows behind each name: the kind of relation, and its primary
 * key. A query with a cached definition misses the writers that know another one. See
 * journal/bugs/migrations/query-uses-former-key.md.
 */
record TableIdentities(Map<TableName, String> identities) {
  /** All integer types have the same lock keys. An inheritance child has its own. */
  private static final String POSTGRESQL_SQL =
      """
      SELECT nspname, relname, concat(relkind = 'v', relispartition, (
        SELECT string_agg(concat_ws(' ', attname, attcollation,
            CASE WHEN atttypid NOT IN ('int2'::regtype, 'int4'::regtype, 'int8'::regtype) THEN atttypid END),
          ',' ORDER BY array_position(conkey, attnum))
        FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
        WHERE conrelid = c.oid AND contype = 'p'),
        ARRAY(SELECT inhrelid FROM pg_inherits WHERE inhparent = c.oid AND relkind = 'r' ORDER BY 1))
      FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
      WHERE relkind IN ('r', 'p', 'v') AND nspname = ?
      """;

  private static final String MYSQL_SQL =
      """
      SELECT table_schema, table_name, table_type FROM information_schema.tables WHERE table_schema = ?
      UNION ALL SELECT table_schema, table_name, CONCAT_WS(' ', column_name, seq_in_index)
        FROM information_schema.statistics WHERE table_schema = ? AND index_name = 'PRIMARY'
      UNION ALL SELECT table_schema, table_name,
          CONCAT_WS(' ', column_name, IF(data_type LIKE '%int', NULL, data_type), collation_name)
        FROM information_schema.columns WHERE table_schema = ? AND column_key = 'PRI'
      ORDER BY 3
      """;

  /** Only here does no query verify the definition of a view. */
  private static final String SQLITE_SQL =
      """
      SELECT ?, name, CASE type WHEN 'view' THEN sql ELSE coalesce((
        SELECT group_concat(part.name || ' ' || part.pk || ' ' || part.type)
        FROM pragma_table_info(relation.name) part WHERE part.pk > 0), '') END
      FROM sqlite_schema relation WHERE type IN ('table', 'view')
      """;

  /** Reads the home schema, and every schema that a resource has claimed. */
  static TableIdentities readIdentities(DataSource database, Dialect dialect) throws SQLException {
    Map<TableName, String> identities = new HashMap<>();
    try (Connection connection = database.getConnection()) {
      for (String schema : listSchemas(connection, dialect)) {
        for (Map.Entry<TableName, String> part : readParts(connection, dialect, schema)) {
          identities.merge(part.getKey(), part.getValue(), String::concat);
        }
      }
    }
    return new TableIdentities(identities);
  }

  /** Returns whether a name that both have denotes rows with other lock keys in {@code later}. */
  boolean hasChangedIn(TableIdentities later) {
    return identities.entrySet().stream()
        .anyMatch(
            entry ->
                !later
                    .identities
                    .getOrDefault(entry.getKey(), entry.getValue())
                    .equals(entry.getValue()));
  }

  private static List<String> listSchemas(Connection connection, Dialect dialect)
      throws SQLException {
    return dialect.hasSingleWriter()
        ? List.of(dialect.getHomeSchema())
        : Queries.queryStrings(
            connection,
            "SELECT DISTINCT table_schema FROM information_schema.tables WHERE table_name = 'quorate_owner' OR (table_name = 'quorate_undo' AND table_schema = ?)",
            dialect.getHomeSchema());
  }

  private static List<Map.Entry<TableName, String>> readParts(
      Connection connection, Dialect dialect, String schema) throws SQLException {
    String sql =
        switch (dialect.getConstraintControl()) {
          case POSTGRESQL -> POSTGRESQL_SQL;
          case MYSQL -> MYSQL_SQL;
          case SQLITE -> SQLITE_SQL;
        };
    return Queries.queryRows(
        connection,
        sql,
        row -> Map.entry(new TableName(row.getString(1), row.getString(2)), row.getString(3)),
        sql.chars()
            .filter(symbol -> symbol == '?')
            .mapToObj(symbol -> schema)
            .toArray(String[]::new));
  }
}
