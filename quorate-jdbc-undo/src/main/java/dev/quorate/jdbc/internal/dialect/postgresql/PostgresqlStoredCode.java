package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.CodeGuard;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ImplicitCall;
import dev.quorate.jdbc.internal.dialect.PlanMarker;
import dev.quorate.jdbc.internal.dialect.SqlExecutor;
import dev.quorate.jdbc.internal.dialect.StatementNames;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.dialect.WriteCountQueries;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads stored functions and views from {@code pg_catalog}. */
final class PostgresqlStoredCode implements StoredCode {
  /** They write, or run SQL that an argument determines. */
  static final String WRITING_C_FUNCTIONS_SQL =
      """
      ('lo_unlink', 'lo_put', 'lowrite', 'lo_truncate', 'lo_truncate64', 'lo_export', 'pg_notify',
        'pg_logical_emit_message', 'query_to_xml', 'query_to_xml_and_xmlschema', 'table_to_xml',
        'table_to_xml_and_xmlschema', 'schema_to_xml', 'schema_to_xml_and_xmlschema', 'database_to_xml',
        'database_to_xml_and_xmlschema', 'cursor_to_xml', 'ts_stat', 'ts_rewrite', 'crosstab', 'crosstab2',
        'crosstab3', 'crosstab4', 'connectby', 'xpath_table')\
      """;

  /**
   * A condition on {@code pg_proc routine}. Apart from the listed ones, only a volatile function
   * outside {@code pg_catalog} can write. Those of pgcrypto and uuid-ossp are merely random.
   */
  static final String MAY_WRITE_SQL =
      """
      ((routine.provolatile = 'v' AND routine.pronamespace <> 'pg_catalog'::regnamespace
          AND routine.prorettype <> 'trigger'::regtype
          AND coalesce(routine.probin, '') NOT IN ('$libdir/pgcrypto', '$libdir/uuid-ossp'))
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

  /** A newer table has a higher oid, and DDL counts as a write to {@code pg_class}. */
  private static final String COUNTED_TABLES_SQL =
      """
      SELECT CAST(ARRAY(SELECT oid FROM pg_catalog.pg_class
          WHERE relkind = 'r' AND (oid >= 16384 OR oid = 'pg_catalog.pg_class'::regclass)
            AND relpersistence <> 't' ORDER BY 1) AS text),
        (SELECT max(oid) FROM pg_catalog.pg_class WHERE relpersistence <> 't')
      """;

  /**
   * The functions, other than those in C, of operators, aggregates, casts, types and operator
   * classes, and those that {@code alias.function} can call.
   */
  private static final String IMPLICIT_USES_SQL =
      """
      SELECT user_name, is_function, proname, %s,
        (SELECT nspname FROM pg_namespace WHERE oid = pronamespace) AS schema_name
      FROM (
        SELECT refobjid, CASE classid
            WHEN 'pg_operator'::regclass THEN (SELECT oprname FROM pg_operator WHERE oid = objid)
            WHEN 'pg_proc'::regclass THEN (SELECT proname FROM pg_proc WHERE oid = objid AND prokind = 'a')
            WHEN 'pg_constraint'::regclass THEN (SELECT name '' FROM pg_constraint WHERE oid = objid AND contypid <> 0)
            ELSE '' END, classid = 'pg_proc'::regclass
        %s AND classid = ANY ('{pg_operator, pg_proc, pg_constraint, pg_cast, pg_type, pg_amproc}'::regclass[])
        UNION
        SELECT p.oid, proname, true FROM pg_proc p JOIN pg_type t ON t.oid = proargtypes[0]
        WHERE p.oid >= 16384 AND pronargs - pronargdefaults <= 1 AND typtype IN ('c', 'p')
        ) AS used (id, user_name, is_function)
      JOIN pg_proc routine ON routine.oid = id WHERE prolang > 13 AND user_name IS NOT NULL
      """
          .formatted(PostgresqlBodies.ROUTINE_BODY_SQL, CallGraph.USES_SQL);

  private static final String VIEW_QUERY_SQL =
      """
      SELECT CASE WHEN relkind = 'v' THEN pg_get_viewdef(oid) ELSE format('SELECT %s FROM %s',
        (SELECT string_agg(quote_ident(attname), ', ' ORDER BY attnum) FROM pg_attribute
          WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped), pg_partition_root(oid)) END
      FROM pg_class c WHERE oid = to_regclass(?) AND (relkind = 'v' OR relispartition)
      """;

  private static final String IS_READ_COMMITTED_SQL =
      "(current_setting('transaction_isolation') = 'read committed')";

  /** Such as {@code SELECT 1}, {@code SELECT now()} and {@code SET}. */
  private static final Pattern WITHOUT_OPERATOR_OR_CAST =
      Pattern.compile("(?is)\\s*((SET|RESET|SHOW)\\s.*|SELECT\\s+\\w+(\\(\\))?[\\s;]*)");

  private final Dialect dialect;
  private final SchemaEpoch epoch;
  private final Lock loadLock = new ReentrantLock();
  private final AtomicReference<PostgresqlImplicitCalls> implicitCalls =
      new AtomicReference<>(new PostgresqlImplicitCalls(List.of(), Set.of(), "false", false));

  PostgresqlStoredCode(Dialect dialect, SchemaEpoch epoch) {
    this.epoch = epoch;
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
        SELECT proname, %s, concat(oid, ':', xmin), %s,
          (SELECT nspname FROM pg_catalog.pg_namespace WHERE oid = pronamespace) AS schema_name
        FROM pg_catalog.pg_proc routine
        WHERE proname IN (CAST(? AS name)%s) AND (pronamespace <> 'pg_catalog'::regnamespace OR %1$s)
        """
                .formatted(
                    MAY_WRITE_SQL,
                    PostgresqlBodies.ROUTINE_BODY_SQL,
                    ", CAST(? AS name)".repeat(names.size() - 1)),
            row ->
                new Function(
                    row.getString("schema_name"),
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
                    found.schema(),
                    found.name(),
                    found.mayWrite() && !readers.contains(found.version()),
                    found.isVolatile(),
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
  public String readCodeVersion(Connection connection) throws SQLException {
    return readImplicitCalls(connection).conditionSql();
  }

  @Override
  public String readPolicyVersion(Connection connection) throws SQLException {
    return Queries.queryString(connection, "SELECT " + PostgresqlImplicitCalls.POLICY_HASH_SQL);
  }

  @Override
  public String getCodeVersion() {
    return getCachedCalls().conditionSql();
  }

  @Override
  public String formatCurrentVersion(String codeVersion) {
    return IS_READ_COMMITTED_SQL + " AND " + codeVersion;
  }

  @Override
  public @Nullable String lockAndConfirmCodeVersion(SqlExecutor executor, List<Name> relations)
      throws SQLException {
    List<String> parameters = new ArrayList<>();
    for (Name name : relations) {
      Identifier schema = name.schema();
      parameters.add(schema == null ? "" : quoteName(schema));
      parameters.add((schema == null ? "" : quoteName(schema) + ".") + quoteName(name.name()));
    }
    // Takes the locks of a read, and skips a name that would cause an error.
    String lockSql =
        relations.isEmpty()
            ? ""
            : """
      SELECT query_to_xml('SELECT FROM ' || relation_name || ' WHERE false', false, true, '')
      FROM (VALUES %s) AS name (schema_name, relation_name),
        LATERAL (SELECT CASE WHEN schema_name IN ('', '"pg_temp"')
            OR has_schema_privilege(to_regnamespace(nullif(schema_name, '')), 'USAGE')
          THEN to_regclass(relation_name) END OFFSET 0) AS relation (id),
        pg_identify_object('pg_catalog.pg_class'::regclass, id, 0) AS object
      WHERE id IS NOT NULL AND (object.type IN ('index', 'composite type', 'materialized view')) IS NOT TRUE
        AND has_any_column_privilege(id, 'SELECT') IS NOT FALSE;
      """
                .formatted(String.join(", ", Collections.nCopies(relations.size(), "(?, ?)")));
    String version = getCachedCalls().conditionSql();
    return executor.executeSql(
            lockSql + "SELECT 1 WHERE " + formatCurrentVersion(version),
            parameters.toArray(String[]::new))
        ? version
        : null;
  }

  @Override
  public @Nullable PlanMarker createPlanMarker(Connection connection) throws SQLException {
    return epoch.isEnabled() ? null : PostgresqlCodeGuard.createPlanMarker(connection, dialect);
  }

  SchemaEpoch getEpoch() {
    return epoch;
  }

  @Override
  public boolean canGuard(String sql, StatementNames names) {
    return PostgresqlCodeGuard.canGuard(dialect, sql, names);
  }

  @Override
  public @Nullable CodeGuard findGuard(
      Connection connection, StatementNames names, boolean includesDomains) throws SQLException {
    return getCachedCalls().recognizesParseTrees()
        ? PostgresqlCodeGuard.findGuard(connection, dialect, epoch, names, includesDomains)
        : null;
  }

  private String quoteName(Identifier name) {
    return dialect.quoteIdentifier(dialect.foldIdentifier(name));
  }

  @Override
  public List<ImplicitUse> findImplicitUses(Connection connection) throws SQLException {
    return CatalogQueries.queryRows(
        connection,
        IMPLICIT_USES_SQL,
        row ->
            new ImplicitUse(
                PostgresqlImplicitCalls.compileUse(
                    row.getString(1), row.getBoolean(2), /* takesRow= */ true),
                new Function(
                    row.getString("schema_name"),
                    row.getString(3),
                    false,
                    null,
                    PostgresqlBodies.mapBody(row))));
  }

  @Override
  public @Nullable String findViewQuery(Connection connection, TableName view) throws SQLException {
    return Queries.queryStrings(connection, VIEW_QUERY_SQL, dialect.quoteTable(view)).stream()
        .findFirst()
        .orElse(null);
  }

  @Override
  public boolean mayCallImplicitly(String sql) {
    // No match starts like INSERT, UPDATE or DELETE, which spares writes the pattern.
    return (!sql.isEmpty() && "IiUuDd".indexOf(sql.charAt(0)) >= 0)
        || !WITHOUT_OPERATOR_OR_CAST.matcher(sql).matches();
  }

  @Override
  public boolean locksAllNames() {
    return false;
  }

  @Override
  public WriteCountQueries readWriteCountQueries(Connection connection) throws SQLException {
    String function =
        dialect.quoteTable(new TableName(dialect.getHomeSchema(), "quorate_count_writes"));
    String prefix =
        Queries.queryRows(
                connection,
                COUNTED_TABLES_SQL,
                row -> "%s('%s', '%s', ".formatted(function, row.getString(1), row.getString(2)))
            .get(0);
    // A function's write takes a command id of its own, except for the deletion of a large object.
    return new WriteCountQueries(
        "SELECT " + prefix + "NULL)",
        "SELECT " + prefix + "?)",
        " RETURNING CASE WHEN cmin = ? AND pg_stat_get_xact_tuples_deleted('2995') = '0' THEN NULL ELSE "
            + prefix
            + "?) END");
  }

  @Override
  public boolean hidesObjects() {
    return false;
  }

  /** Returns the calls that {@code connection} sees. An old snapshot does not change the cache. */
  PostgresqlImplicitCalls readImplicitCalls(Connection connection) throws SQLException {
    PostgresqlImplicitCalls cached = getCachedCalls();
    return evaluateCondition(connection, cached.conditionSql())
        ? cached
        : replaceCalls(connection, cached);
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
      implicitCalls.compareAndSet(cached, replaceCalls(connection, cached));
    }
    return results;
  }

  /** One thread loads, and the others use its result. No query of a load waits for a lock. */
  private PostgresqlImplicitCalls replaceCalls(Connection connection, PostgresqlImplicitCalls stale)
      throws SQLException {
    loadLock.lock();
    try {
      PostgresqlImplicitCalls cached = getCachedCalls();
      if (!cached.equals(stale) && evaluateCondition(connection, cached.conditionSql())) {
        return cached;
      }
      PostgresqlImplicitCalls loaded = PostgresqlImplicitCalls.loadCalls(connection);
      if (!keepsSnapshot(connection)) {
        implicitCalls.set(loaded);
      }
      return loaded;
    } finally {
      loadLock.unlock();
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
}
