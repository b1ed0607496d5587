package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.Assertion;
import dev.quorate.jdbc.internal.dialect.CodeGuard;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.PlanMarker;
import dev.quorate.jdbc.internal.dialect.StatementNames;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.PostgresqlErrors;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Prefixes a statement with a common table expression that the planner folds before any other part
 * and that is never executed. A cached plan keeps its name resolution, and a new plan repeats the
 * check. See journal/decisions/migrations/code-guard.md.
 */
final class PostgresqlCodeGuard implements CodeGuard {
  private static final String FIND_FUNCTION = "quorate_find_code";
  private static final String CHECK_FUNCTION = "quorate_check_code";
  private static final String MARK_FUNCTION = "quorate_mark_plan";
  static final List<String> FUNCTION_NAMES = List.of(FIND_FUNCTION, CHECK_FUNCTION, MARK_FUNCTION);

  /** A condition on {@code pg_proc routine}. Languages 12 and 13 are internal and C. */
  private static final String IS_STORED_CODE_SQL =
      "(routine.oid >= 16384 AND (routine.prolang > 13 OR routine.prokind <> 'f') OR %s)"
          .formatted(PostgresqlStoredCode.MAY_WRITE_SQL);

  /**
   * Returns whether a statement with these names may run stored code. It is VOLATILE for a snapshot
   * that is newer than the statement's locks. Each query takes a few index probes, however large
   * the catalog is. The listed trigger functions only check a foreign key or a unique index.
   */
  private static final String FIND_CODE_SQL =
      """
      CREATE OR REPLACE FUNCTION quorate_find_code(read_names text, written_name text, event_mask integer,
        function_names text, symbols text, includes_domains boolean)
      RETURNS boolean LANGUAGE plpgsql VOLATILE
      SET plan_cache_mode = force_generic_plan SET enable_seqscan = off SET jit = off AS $$
      DECLARE
        relation_name text;
        relation_id oid;
      BEGIN
        IF current_setting('transaction_isolation') <> 'read committed' THEN RETURN true; END IF;
        FOREACH relation_name IN ARRAY pg_catalog.string_to_array(read_names, ',') LOOP
          relation_id := pg_catalog.to_regclass(relation_name);
          IF relation_id >= '16384' THEN
            IF EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = relation_id AND (relkind = 'v' OR relrowsecurity))
            THEN RETURN true; END IF;
          END IF;
        END LOOP;
        IF written_name <> '' THEN
          relation_id := pg_catalog.to_regclass(written_name);
          IF NOT EXISTS (SELECT FROM pg_catalog.pg_class WHERE oid = relation_id AND relkind = 'r'
              AND NOT (relhassubclass OR relispartition OR relhasrules OR relrowsecurity))
            OR EXISTS (SELECT FROM pg_catalog.pg_trigger WHERE tgrelid = relation_id AND tgenabled <> 'D'
              AND tgtype & event_mask <> 0 AND tgfoid <> ALL ('{1250, 1644, 1645, 1648, 1649, 1654, 1655}'))
            OR EXISTS (SELECT FROM (
                SELECT CAST(adbin AS text) FROM pg_catalog.pg_attrdef WHERE adrelid = relation_id
                UNION ALL SELECT CAST(conbin AS text) FROM pg_catalog.pg_constraint WHERE conrelid = relation_id
                UNION ALL SELECT CAST(indexprs AS text) FROM pg_catalog.pg_index WHERE indrelid = relation_id
                UNION ALL SELECT CAST(indpred AS text) FROM pg_catalog.pg_index WHERE indrelid = relation_id
              ) AS expression (tree), pg_catalog.regexp_matches(tree, 'funcid ([0-9]+)', 'g') AS id
              WHERE tree IS NOT NULL
                AND (SELECT %1$s FROM pg_catalog.pg_proc routine WHERE oid = CAST(id[1] AS oid)))
          THEN RETURN true; END IF;
        END IF;
        IF function_names <> '' THEN
          IF EXISTS (SELECT FROM pg_catalog.pg_proc routine
            WHERE proname = ANY (CAST(pg_catalog.string_to_array(function_names, ',') AS name[])) AND %1$s IS TRUE)
          THEN RETURN true; END IF;
        END IF;
        RETURN EXISTS (SELECT FROM (
            SELECT CAST(oprcode AS oid) FROM pg_catalog.pg_operator
            WHERE oid >= '16384' AND pg_catalog.translate(CAST(oprname AS text), symbols || '=<>!~*', '') = ''
            UNION ALL SELECT castfunc FROM pg_catalog.pg_cast WHERE oid >= '16384'
          ) AS used (id) WHERE (SELECT %1$s FROM pg_catalog.pg_proc routine WHERE oid = id))
          OR includes_domains AND EXISTS (
            SELECT FROM pg_catalog.pg_constraint WHERE contypid >= '16384');
      END $$\
      """
          .formatted(IS_STORED_CODE_SQL);

  /** The planner evaluates it. The cast fails with a message that names this function. */
  private static final String CHECK_CODE_SQL =
      """
      CREATE OR REPLACE FUNCTION quorate_check_code(read_names text, written_name text, event_mask integer,
        function_names text, symbols text, includes_domains boolean)
      RETURNS boolean IMMUTABLE PARALLEL SAFE
      RETURN CAST(CASE WHEN quorate_find_code(read_names, written_name, event_mask, function_names, symbols,
        includes_domains) THEN 'quorate_check_code_failed' ELSE 'true' END AS boolean)\
      """;

  /** The planner evaluates it. The setting ends with the transaction. */
  private static final String MARK_PLAN_SQL =
      """
      CREATE OR REPLACE FUNCTION quorate_mark_plan(marker_id bigint) RETURNS text
      LANGUAGE plpgsql IMMUTABLE PARALLEL SAFE
      AS $$ BEGIN RETURN pg_catalog.set_config('quorate.has_planned', 'on', true); END $$\
      """;

  static final List<String> DEFINITIONS = List.of(FIND_CODE_SQL, CHECK_CODE_SQL, MARK_PLAN_SQL);

  private static final String IS_CALLABLE_SQL =
      """
      SELECT count(*) = 3 FROM pg_catalog.pg_proc p JOIN pg_catalog.pg_namespace n ON n.oid = pronamespace
      WHERE nspname = CAST(? AS name) AND proname IN ('quorate_find_code', 'quorate_check_code', 'quorate_mark_plan')
        AND has_schema_privilege(n.oid, 'USAGE') AND has_function_privilege(p.oid, 'EXECUTE')
      """;

  /** The check itself, and a check whose function was dropped or revoked. */
  private static final Set<String> FAILURE_STATES = Set.of("22P02", "42883", "42501");

  /** The planner uses no index for these aggregates in a query with a common table expression. */
  private static final Set<String> INDEXED_AGGREGATES =
      Set.of("min", "max", "bool_and", "bool_or", "every");

  /** It needs no escape in a literal or in a list. A longer name would be truncated. */
  private static final Pattern SIMPLE_NAME = Pattern.compile("[\\p{L}\\p{N}_$ -]{1,63}");

  /** The prefix follows the comments, of which the first may hold planner hints. */
  private static final Pattern STATEMENT_START =
      Pattern.compile(
          "(?is)(?:\\s++|--[^\\r\\n]*+|/\\*(?>(?:[^*/]++|\\*(?!/)|/(?!\\*))*)\\*/)*+"
              + "(?:(WITH\\s++(?:RECURSIVE\\s)?+)(?![-/]|RECURSIVE\\b)|(?=(?:SELECT|INSERT|UPDATE|DELETE|VALUES)\\b))");

  private static final int VERB_LENGTH = "SELECT ".length();

  /** It bounds the cost of a batch whose entries the server plans one by one after all. */
  private static final int MAX_PREFIXED_ENTRY_COUNT = 64;

  private final String expressions;
  private final String assertion;
  private final int maxPrefixedEntryCount;
  private final boolean needsRenewal;

  private PostgresqlCodeGuard(
      String checkSql, String assertion, int maxPrefixedEntryCount, boolean needsRenewal) {
    // The planner skips an expression without a reference, but counts one from an unused
    // expression.
    expressions =
        "quorate_check AS MATERIALIZED (SELECT %s), quorate_use AS (TABLE quorate_check)"
            .formatted(checkSql);
    this.assertion = assertion;
    this.maxPrefixedEntryCount = maxPrefixedEntryCount;
    this.needsRenewal = needsRenewal;
  }

  /** Returns whether a guard is possible for {@code sql}, which has {@code names}. */
  static boolean canGuard(Dialect dialect, String sql, StatementNames names) {
    List<Identifier> identifiers = new ArrayList<>(names.functions());
    List<StoredCode.Name> relations = new ArrayList<>(names.readRelations());
    if (names.writtenTable() != null) {
      relations.add(names.writtenTable());
    }
    for (StoredCode.Name relation : relations) {
      identifiers.add(relation.name());
      if (relation.schema() != null) {
        identifiers.add(relation.schema());
      }
    }
    return STATEMENT_START.matcher(sql).lookingAt()
        && identifiers.stream().allMatch(name -> SIMPLE_NAME.matcher(name.text()).matches())
        && names.functions().stream()
            .map(dialect::foldIdentifier)
            .noneMatch(INDEXED_AGGREGATES::contains);
  }

  /** See {@link StoredCode#findGuard}. */
  static @Nullable CodeGuard findGuard(
      Connection connection,
      Dialect dialect,
      SchemaEpoch schemaEpoch,
      StatementNames names,
      boolean includesDomains)
      throws SQLException {
    StoredCode.Name written = names.writtenTable();
    String arguments =
        "('%s', '%s', %s, '%s', '%s', %s)"
            .formatted(
                String.join(
                    ",",
                    names.readRelations().stream().map(name -> quoteName(dialect, name)).toList()),
                written == null ? "" : quoteName(dialect, written),
                names.writeKinds().stream()
                    .mapToInt(PostgresqlCodeGuard::getTriggerEvent)
                    .reduce(0, (mask, event) -> mask | event),
                String.join(",", names.functions().stream().map(dialect::foldIdentifier).toList()),
                names.symbols().replaceAll("[=<>!~*]", ""),
                includesDomains);
    String epoch = schemaEpoch.readEpoch(connection);
    String hasNoCodeSql = "NOT " + quoteFunction(dialect, FIND_FUNCTION) + arguments;
    if (!areFunctionsCallable(connection, dialect)
        || !Queries.queryRows(connection, "SELECT " + hasNoCodeSql, row -> row.getBoolean(1))
            .get(0)) {
      return null;
    }
    Assertion assertion = dialect.getAssertion().replaceFailureText(CHECK_FUNCTION + "_failed");
    return new PostgresqlCodeGuard(
        SchemaEpoch.formatShortcut(epoch, quoteFunction(dialect, CHECK_FUNCTION) + arguments),
        "SELECT " + assertion.template().formatSql(hasNoCodeSql),
        computeMaxPrefixedEntryCount(connection, schemaEpoch, names),
        schemaEpoch.isEnabled());
  }

  /**
   * An assertion does not cover the relations that a write reads. Otherwise it is the better check
   * if the server plans each entry, or if the driver merges inserts, which the prefix prevents.
   */
  private static int computeMaxPrefixedEntryCount(
      Connection connection, SchemaEpoch schemaEpoch, StatementNames names) throws SQLException {
    if (!names.readRelations().isEmpty()) {
      return Integer.MAX_VALUE;
    }
    boolean inserts =
        names.writeKinds().contains(WriteKind.INSERT)
            || names.writeKinds().contains(WriteKind.UPSERT);
    return schemaEpoch.isEnabled() || (inserts && mayMergeInserts(connection))
        ? 0
        : MAX_PREFIXED_ENTRY_COUNT;
  }

  /** JDBC does not expose the property {@code reWriteBatchedInserts}. */
  private static boolean mayMergeInserts(Connection connection) throws SQLException {
    Connection driver = connection.unwrap(Connection.class);
    try {
      Object executor = driver.getClass().getMethod("getQueryExecutor").invoke(driver);
      return executor == null
          || !Objects.equals(
              executor.getClass().getMethod("isReWriteBatchedInsertsEnabled").invoke(executor),
              false);
    } catch (ReflectiveOperationException otherDriver) {
      return true;
    }
  }

  /** The random argument keeps a pooler from sharing the plans of another instance. */
  static @Nullable PlanMarker createPlanMarker(Connection connection, Dialect dialect)
      throws SQLException {
    String markSql =
        "%s('%s')"
            .formatted(
                quoteFunction(dialect, MARK_FUNCTION), UUID.randomUUID().getLeastSignificantBits());
    return areFunctionsCallable(connection, dialect)
        ? new PlanMarker(
            new PostgresqlCodeGuard(
                markSql,
                "SELECT pg_catalog.set_config('quorate.has_planned', 'on', true)",
                /* maxPrefixedEntryCount= */ Integer.MAX_VALUE,
                /* needsRenewal= */ false),
            "pg_catalog.current_setting('quorate.has_planned', true) IS DISTINCT FROM 'on'")
        : null;
  }

  private static boolean areFunctionsCallable(Connection connection, Dialect dialect)
      throws SQLException {
    return Queries.queryRows(
            connection, IS_CALLABLE_SQL, row -> row.getBoolean(1), dialect.getHomeSchema())
        .get(0);
  }

  @Override
  public @Nullable String addCheck(String sql) {
    if (startsWithVerb(sql)) {
      return "WITH " + expressions + " " + sql;
    }
    Matcher start = STATEMENT_START.matcher(sql);
    if (!start.lookingAt()) {
      return null;
    }
    String head = sql.substring(0, start.end());
    String tail = sql.substring(start.end());
    return start.start(1) < 0
        ? head + "WITH " + expressions + " " + tail
        : head + expressions + ", " + tail;
  }

  /** Recognizes the usual matches of {@link #STATEMENT_START} at a fraction of its cost. */
  private static boolean startsWithVerb(String sql) {
    int startIndex = sql.startsWith(" ") ? 1 : 0;
    return sql.regionMatches(true, startIndex, "SELECT ", 0, VERB_LENGTH)
        || sql.regionMatches(true, startIndex, "INSERT ", 0, VERB_LENGTH)
        || sql.regionMatches(true, startIndex, "UPDATE ", 0, VERB_LENGTH);
  }

  @Override
  public boolean prefersAssertion(int entryCount) {
    return entryCount > maxPrefixedEntryCount;
  }

  @Override
  public boolean needsRenewal() {
    return needsRenewal;
  }

  @Override
  public String formatAssertion() {
    return assertion;
  }

  /** A new rule makes the server reject the prefix before it plans the statement. */
  @Override
  public boolean isFailure(SQLException failure) {
    String message = String.valueOf(failure.getMessage());
    return (FAILURE_STATES.contains(String.valueOf(failure.getSQLState()))
            && FUNCTION_NAMES.stream().anyMatch(message::contains))
        || SchemaEpoch.isMissing(failure)
        || PostgresqlErrors.isRuleConflict(failure);
  }

  /** Returns the bit of {@code pg_trigger.tgtype}. */
  private static int getTriggerEvent(WriteKind kind) {
    return switch (kind) {
      case INSERT -> 4;
      case UPSERT -> 4 | 16;
      case DELETE -> 8;
      case UPDATE -> 16;
    };
  }

  private static String quoteFunction(Dialect dialect, String name) {
    return dialect.quoteTable(new TableName(dialect.getHomeSchema(), name));
  }

  private static String quoteName(Dialect dialect, StoredCode.Name name) {
    Identifier schema = name.schema();
    return (schema == null ? "" : dialect.quoteIdentifier(dialect.foldIdentifier(schema)) + ".")
        + dialect.quoteIdentifier(dialect.foldIdentifier(name.name()));
  }
}
