package dev.quorate.jdbc.dialect.postgresql;

import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.dialect.Identifier;
import dev.quorate.jdbc.dialect.SqlExecutor;
import dev.quorate.jdbc.dialect.StoredCode;
import dev.quorate.jdbc.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads stored functions and views from {@code pg_catalog}. */
final class PostgresqlStoredCode implements StoredCode {
  /**
   * A condition on {@code pg_proc routine}. Only a volatile function can write. Those in C are
   * trusted, except for the listed ones.
   */
  static final String MAY_WRITE_SQL =
      """
      ((routine.provolatile = 'v' AND routine.pronamespace <> 'pg_catalog'::regnamespace
          AND routine.prorettype <> 'trigger'::regtype AND routine.prolang NOT IN
            (SELECT oid FROM pg_catalog.pg_language WHERE lanname IN ('c', 'internal')))
        OR routine.proname IN
          ('lo_unlink', 'lo_put', 'lowrite', 'lo_truncate', 'lo_truncate64', 'dblink_exec'))\
      """;

  /** The grammar handles these words itself. Any other name can be overloaded. */
  private static final Set<String> KEYWORD_FUNCTIONS =
      Set.of(
          """
          any array cast char coalesce current_timestamp decimal extract greatest least nullif
          numeric row some timestamp trim varchar\
          """
              .split("\\s"));

  /** Without arguments, {@code pg_catalog} has the best match. */
  private static final Set<String> NILADIC_FUNCTIONS =
      Set.of("now", "count", "clock_timestamp", "gen_random_uuid", "lastval");

  /**
   * The counters include earlier transactions until the session reports them, which it does only
   * between transactions. DDL counts as a write to {@code pg_class}. Only the locks reveal a table
   * that is newer than the snapshot.
   */
  private static final String WRITE_COUNTS_SQL =
      """
      SELECT CAST(oid AS bigint), row_count FROM (
          SELECT oid FROM pg_catalog.pg_class
          WHERE relkind = 'r' AND (oid >= 16384 OR oid = 'pg_catalog.pg_class'::regclass)
          UNION ALL
          SELECT relation FROM pg_catalog.pg_locks
          WHERE current_setting('transaction_isolation') <> 'read committed'
            AND pid = pg_backend_pid() AND mode = 'RowExclusiveLock'
            AND NOT EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = relation)
        ) AS written, LATERAL (SELECT pg_stat_get_xact_tuples_inserted(oid)
          + pg_stat_get_xact_tuples_updated(oid) + pg_stat_get_xact_tuples_deleted(oid)
        ) AS counter (row_count)
      WHERE row_count > 0
      """;

  private final Dialect dialect;

  PostgresqlStoredCode(Dialect dialect) {
    this.dialect = dialect;
  }

  @Override
  public boolean isBuiltInFunction(String name, boolean hasArguments) {
    return KEYWORD_FUNCTIONS.contains(name) || (!hasArguments && NILADIC_FUNCTIONS.contains(name));
  }

  @Override
  public List<Function> findFunctions(Connection connection, List<String> names)
      throws SQLException {
    return Queries.queryRows(
        connection,
        """
        SELECT proname, %s, concat(oid, ':', xmin) FROM pg_catalog.pg_proc routine
        WHERE proname IN (CAST(? AS name)%s) AND (pronamespace <> 'pg_catalog'::regnamespace OR %1$s)
        """
            .formatted(MAY_WRITE_SQL, ", CAST(? AS name)".repeat(names.size() - 1)),
        row -> new Function(row.getString(1), row.getBoolean(2), row.getString(3)),
        names.toArray(String[]::new));
  }

  /** An unqualified name matches in any schema, because the reader may have another search path. */
  @Override
  public List<Relation> findRelations(
      Connection connection, String namespace, @Nullable Identifier schema, Identifier name)
      throws SQLException {
    return Queries.queryRows(
        connection,
        """
        SELECT CASE WHEN relkind = 'v' AND nspname NOT IN ('pg_catalog', 'information_schema')
          THEN pg_get_viewdef(c.oid) END
        FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
        WHERE relname = CAST(? AS name) AND CAST(? AS name) IN ('', 'pg_temp', nspname)
        """,
        row -> new Relation(row.getString(1)),
        dialect.foldIdentifier(name),
        schema == null ? "" : dialect.foldIdentifier(schema));
  }

  /**
   * These functions read the catalog cache, not the snapshot. An error would abort the transaction:
   * {@code to_regclass} raises one for a schema that the role may not use, and LOCK TABLE for a
   * name that denotes no table or view.
   */
  @Override
  public boolean lockTables(SqlExecutor executor, List<Name> names) throws SQLException {
    List<String> parameters = new ArrayList<>();
    for (Name name : names) {
      Identifier schema = name.schema();
      parameters.add(schema == null ? "" : quoteName(schema));
      parameters.add((schema == null ? "" : quoteName(schema) + ".") + quoteName(name.name()));
    }
    parameters.addAll(List.copyOf(parameters));
    String relations =
        """
        FROM (VALUES (?, ?)%s) AS name (schema_name, relation_name),
          LATERAL (SELECT CASE WHEN schema_name IN ('', '"pg_temp"')
              OR has_schema_privilege(to_regnamespace(nullif(schema_name, '')), 'USAGE')
            THEN to_regclass(relation_name) END OFFSET 0) AS relation (id),
          pg_identify_object('pg_catalog.pg_class'::regclass, id, 0) AS object
        """
            .formatted(", (?, ?)".repeat(names.size() - 1));
    return !executor.executeSql(
        """
        SELECT query_to_xml('SELECT FROM ' || relation_name || ' WHERE false', false, true, '') %1$s
        WHERE id IS NOT NULL AND (object.type IN ('index', 'composite type')) IS NOT TRUE
          AND has_any_column_privilege(id, 'SELECT') IS NOT FALSE;
        SELECT 1 %1$s WHERE coalesce(object.type, 'view') = 'view'
        """
            .formatted(relations),
        parameters.toArray(String[]::new));
  }

  @Override
  public boolean lockNames(
      SqlExecutor executor,
      String namespace,
      String sql,
      List<Name> relations,
      List<Name> functions)
      throws SQLException {
    return relations.isEmpty() || lockTables(executor, relations);
  }

  @Override
  public boolean locksAllNames() {
    return false;
  }

  @Override
  public Map<Long, Long> readWriteCounts(Connection connection) throws SQLException {
    return Queries.queryRows(
            connection, WRITE_COUNTS_SQL, row -> Map.entry(row.getLong(1), row.getLong(2)))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  @Override
  public boolean hidesObjects() {
    return false;
  }

  private String quoteName(Identifier name) {
    return dialect.quoteIdentifier(dialect.foldIdentifier(name));
  }
}
