package dev.quorate.jdbc.dialect.postgresql;

import dev.quorate.jdbc.dialect.Dialect;
import dev.quorate.jdbc.dialect.Identifier;
import dev.quorate.jdbc.dialect.ImplicitCall;
import dev.quorate.jdbc.dialect.SqlExecutor;
import dev.quorate.jdbc.dialect.StoredCode;
import dev.quorate.jdbc.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.SQLTransactionRollbackException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Reads stored functions and views from {@code pg_catalog}. */
final class PostgresqlStoredCode implements StoredCode {
  static final String WRITING_C_FUNCTIONS_SQL =
      "('lo_unlink', 'lo_put', 'lowrite', 'lo_truncate', 'lo_truncate64', 'dblink_exec', 'pg_notify')";

  /**
   * A condition on {@code pg_proc routine}. Only a volatile function can write. Those in C are
   * trusted, except for the listed ones.
   */
  static final String MAY_WRITE_SQL =
      """
      ((routine.provolatile = 'v' AND routine.pronamespace <> 'pg_catalog'::regnamespace
          AND routine.prorettype <> 'trigger'::regtype AND routine.prolang NOT IN
            (SELECT oid FROM pg_catalog.pg_language WHERE lanname IN ('c', 'internal')))
        OR routine.proname IN %s)\
      """
          .formatted(WRITING_C_FUNCTIONS_SQL);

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
      SELECT CAST(oid AS bigint), counter.* FROM (
          SELECT oid FROM pg_catalog.pg_class
          WHERE relkind = 'r' AND (oid >= 16384 OR oid = 'pg_catalog.pg_class'::regclass)
          UNION ALL
          SELECT relation FROM pg_catalog.pg_locks
          WHERE current_setting('transaction_isolation') <> 'read committed'
            AND pid = pg_backend_pid() AND mode = 'RowExclusiveLock'
            AND NOT EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = relation)
        ) AS written, LATERAL (SELECT pg_stat_get_xact_tuples_inserted(oid),
          pg_stat_get_xact_tuples_updated(oid), pg_stat_get_xact_tuples_deleted(oid)
        ) AS counter (insert_count, update_count, delete_count)
      WHERE insert_count + update_count + delete_count > 0
      """;

  private static final String IS_READ_COMMITTED_SQL =
      "(current_setting('transaction_isolation') = 'read committed')";

  /** Such as {@code SELECT 1}, {@code SELECT now()} and {@code SET}. */
  private static final Pattern WITHOUT_OPERATOR_OR_CAST =
      Pattern.compile("(?is)\\s*((SET|RESET|SHOW)\\s.*|SELECT\\s+\\w+(\\(\\))?[\\s;]*)");

  private final Dialect dialect;
  private final AtomicReference<PostgresqlImplicitCalls> implicitCalls =
      new AtomicReference<>(new PostgresqlImplicitCalls(List.of(), Set.of(), "false", false));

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
    List<Function> functions =
        runLookup(
            connection,
            """
        SELECT proname, %s, concat(oid, ':', xmin), %s FROM pg_catalog.pg_proc routine
        WHERE proname IN (CAST(? AS name)%s) AND (pronamespace <> 'pg_catalog'::regnamespace OR %1$s)
        """
                .formatted(
                    MAY_WRITE_SQL,
                    PostgresqlBodies.ROUTINE_BODY_SQL,
                    ", CAST(? AS name)".repeat(names.size() - 1)),
            row ->
                new Function(
                    row.getString(1),
                    row.getBoolean(2),
                    row.getString(3),
                    PostgresqlBodies.mapBody(row)),
            names.toArray(String[]::new));
    // The lookup has verified the call graph, which has read the bodies of these versions.
    Set<String> readers = getCachedCalls().readerVersions();
    return functions.stream()
        .map(
            found ->
                new Function(
                    found.name(),
                    found.mayWrite() && !readers.contains(found.version()),
                    found.version(),
                    found.body()))
        .toList();
  }

  /** An unqualified name matches in any schema, because the reader may have another search path. */
  @Override
  public List<Relation> findRelations(
      Connection connection, String namespace, @Nullable Identifier schema, Identifier name)
      throws SQLException {
    List<Relation> relations =
        runLookup(
            connection,
            """
        SELECT CASE WHEN relkind = 'v' AND nspname NOT IN ('pg_catalog', 'information_schema')
          THEN (SELECT %s FROM pg_catalog.pg_rewrite WHERE ev_class = c.oid AND ev_type = '1') END
        FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = relnamespace
        WHERE relname = CAST(? AS name) AND CAST(? AS name) IN ('', 'pg_temp', nspname)
        """
                .formatted(ParseTrees.formatUsedNames("ev_action")),
            row -> new Relation(row.getString(1)),
            dialect.foldIdentifier(name),
            schema == null ? "" : dialect.foldIdentifier(schema));
    if (!getCachedCalls().recognizesParseTrees()
        && relations.stream().anyMatch(relation -> relation.viewQuery() != null)) {
      throw new SQLFeatureNotSupportedException(
          "Quorate cannot inspect the view %s, because it does not recognize this server's parse tree format"
              .formatted(name.text()),
          "0A000");
    }
    return relations;
  }

  @Override
  public List<ImplicitCall> getImplicitCalls() {
    return getCachedCalls().calls();
  }

  @Override
  public List<ImplicitCall> findImplicitCalls(Connection connection) throws SQLException {
    PostgresqlImplicitCalls cached = getCachedCalls();
    if (!evaluateCondition(connection, cached.conditionSql())) {
      replaceCalls(connection, cached);
    }
    return getImplicitCalls();
  }

  @Override
  public boolean mayCallImplicitly(String sql) {
    return !WITHOUT_OPERATOR_OR_CAST.matcher(sql).matches();
  }

  /**
   * These functions read the catalog cache, not the snapshot. An error would abort the transaction:
   * {@code to_regclass} raises one for a schema that the role may not use, and LOCK TABLE for a
   * name that denotes no table or view. A snapshot can hide a new implicit call.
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
        SELECT 1 %1$s WHERE coalesce(object.type, 'view') = 'view' OR NOT (%2$s)
          OR NOT %3$s
        """
            .formatted(relations, getCachedCalls().conditionSql(), IS_READ_COMMITTED_SQL),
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
  public Map<Long, WriteCounts> readWriteCounts(Connection connection) throws SQLException {
    return Queries.queryRows(
            connection,
            WRITE_COUNTS_SQL,
            row ->
                Map.entry(
                    row.getLong(1),
                    new WriteCounts(row.getLong(2), row.getLong(3), row.getLong(4))))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  @Override
  public boolean hidesObjects() {
    return false;
  }

  /** Returns the calls that {@code connection} sees. An old snapshot does not change the cache. */
  PostgresqlImplicitCalls readImplicitCalls(Connection connection) throws SQLException {
    while (true) {
      PostgresqlImplicitCalls cached = getCachedCalls();
      if (evaluateCondition(connection, cached.conditionSql())) {
        return cached;
      }
      PostgresqlImplicitCalls loaded = PostgresqlImplicitCalls.loadCalls(connection);
      if (keepsSnapshot(connection) || implicitCalls.compareAndSet(cached, loaded)) {
        return loaded;
      }
    }
  }

  /** Runs the query {@code sql}, and verifies the implicit calls in the same round trip. */
  private <T> List<T> runLookup(
      Connection connection, String sql, Queries.RowMapper<T> mapper, String... parameters)
      throws SQLException {
    PostgresqlImplicitCalls cached = getCachedCalls();
    List<T> results = new ArrayList<>();
    List<Boolean> validity =
        Queries.queryRows(
            connection,
            """
            SELECT lookup.*, is_valid FROM (SELECT %s) AS validity (is_valid)
            LEFT JOIN (SELECT *, true AS is_found FROM (%s) AS found) AS lookup ON true
            """
                .formatted(cached.conditionSql(), sql),
            row -> {
              if (row.getBoolean("is_found")) {
                results.add(mapper.mapRow(row));
              }
              return row.getBoolean("is_valid");
            },
            parameters);
    if (!validity.get(0)) {
      replaceCalls(connection, cached);
    }
    return results;
  }

  /** The snapshot of {@code connection} must be more recent than the load of {@code stale}. */
  private void replaceCalls(Connection connection, PostgresqlImplicitCalls stale)
      throws SQLException {
    // A concurrent load may have finished first although it has seen less DDL.
    if (!implicitCalls.compareAndSet(stale, PostgresqlImplicitCalls.loadCalls(connection))
        && !readImplicitCalls(connection).equals(getCachedCalls())
        && keepsSnapshot(connection)) {
      throw new SQLTransactionRollbackException(
          "DDL changed a stored function during the lookup of a statement's calls", "40001");
    }
  }

  private static boolean keepsSnapshot(Connection connection) throws SQLException {
    return !connection.getAutoCommit() && !evaluateCondition(connection, IS_READ_COMMITTED_SQL);
  }

  private PostgresqlImplicitCalls getCachedCalls() {
    return Objects.requireNonNull(implicitCalls.get());
  }

  private static boolean evaluateCondition(Connection connection, String sql) throws SQLException {
    return Queries.queryRows(connection, "SELECT " + sql, row -> row.getBoolean(1)).get(0);
  }

  private String quoteName(Identifier name) {
    return dialect.quoteIdentifier(dialect.foldIdentifier(name));
  }
}
