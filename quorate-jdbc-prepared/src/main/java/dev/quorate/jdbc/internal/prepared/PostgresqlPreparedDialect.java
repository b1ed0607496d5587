package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.jdbc.internal.core.PhaseTwoConnection;
import dev.quorate.jdbc.internal.product.CoreDialect;
import dev.quorate.jdbc.internal.product.DatabaseProduct;
import dev.quorate.jdbc.internal.product.PostgresqlInspector;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.SqlStates;
import dev.quorate.jdbc.internal.product.StandbyWaits;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** {@code PREPARE TRANSACTION}. See journal/decisions/jdbc/prepared-branches.md. */
final class PostgresqlPreparedDialect implements PreparedDialect {
  private static final String UNDEFINED_OBJECT = "42704";
  private static final String OTHER_DATABASE = "0A000";
  private static final String ABORTED_TRANSACTION = "25P02";

  /**
   * A commit evaluates a held cursor, so this one makes a {@code COMMIT} of the application fail.
   * Closing it proves that the transaction is still the branch's, and not aborted; otherwise {@code
   * PREPARE TRANSACTION} would succeed without preparing.
   */
  private static final String GUARD_SQL =
      "DECLARE quorate_guard CURSOR WITH HOLD FOR SELECT CAST(pg_catalog.concat('Quorate refuses COMMIT in a branch of a global transaction') AS integer)";

  /** A prepared transaction keeps the advisory lock, also across a crash. */
  private static final String START_SQL =
      "SELECT pg_catalog.pg_try_advisory_xact_lock(%s) AS is_only_execution,"
          + " pg_catalog.set_config('lock_timeout', %s, true),"
          + " pg_catalog.set_config('statement_timeout', %s, true),"
          + " pg_catalog.set_config('idle_in_transaction_session_timeout', %3$s, true)";

  private static final String BEGIN_SQL = GUARD_SQL + "; " + START_SQL.formatted("?", "?", "?");

  /** A write to a foreign table assigns no transaction id, but it locks that table. */
  private static final String WRITE_CONDITION =
      "pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL"
          + " OR EXISTS (SELECT FROM pg_catalog.pg_foreign_table)"
          + " AND EXISTS (SELECT FROM pg_catalog.pg_lock_status()"
          + " WHERE pid = pg_catalog.pg_backend_pid() AND mode <> 'AccessShareLock'"
          + " AND relation = ANY (ARRAY(SELECT ftrelid FROM pg_catalog.pg_foreign_table)))";

  static final String HAS_WRITTEN_SQL = "SELECT " + WRITE_CONDITION + " AS has_written";

  /**
   * No function lists pending notifications, which a commit would send. So it searches the sources
   * of the routines that the parameter names, and of those that they name.
   */
  private static final String HAS_EFFECT_SQL =
      "SELECT "
          + WRITE_CONDITION
          + " OR "
          + """
          EXISTS (
            WITH RECURSIVE reached (source) AS (
              SELECT CAST(? AS text) COLLATE "C"
              UNION SELECT pg_catalog.concat(prosrc, pg_catalog.pg_get_function_sqlbody(oid))
              FROM reached JOIN pg_catalog.pg_proc ON oid >= 16384 AND proname = ANY (CAST(
                pg_catalog.regexp_split_to_array(
                  source || ' ' || pg_catalog.lower(source), '[^[:alnum:]_]+') AS name[])))
            SELECT FROM reached WHERE source ~* '[[:<:]](pg_)?notify[[:>:]]')
          """;

  private static final String READ_ONLY_END_SQL = "CLOSE quorate_guard; COMMIT";

  /** Fails, and commits nothing, if the other process runs it after a write. */
  static final String EXTERNAL_READ_ONLY_END_SQL =
      "SELECT CAST(pg_catalog.concat('Quorate refuses readOnlyEndSql after a write') AS integer)"
          + " FROM (SELECT WHERE "
          + WRITE_CONDITION
          + ") AS written; "
          + READ_ONLY_END_SQL;

  /** The transaction and each open subtransaction lock their ids, once they have any. */
  private static final String ID_COUNT_SQL =
      "SELECT pg_catalog.count(*) FROM pg_catalog.pg_lock_status()"
          + " WHERE pid = pg_catalog.pg_backend_pid() AND locktype = 'transactionid'"
          + " AND pg_catalog.pg_current_xact_id_if_assigned() IS NOT NULL";

  private static final String RESTORE_SETTING_SQL =
      "SELECT pg_catalog.concat(pg_catalog.set_config(name, setting, true))"
          + " FROM (SELECT CAST(? AS text), CAST(CAST(? AS text) AS json) ->> 0) AS saved (name, setting)"
          + " WHERE pg_catalog.current_setting(name, true) IS DISTINCT FROM setting";

  private static final String PHASE_TWO_SETTINGS_SQL =
      """
      SELECT set_config('lock_timeout', ?, false), set_config('idle_session_timeout', ?, false),
        set_config('default_transaction_isolation', ?, false),
        set_config('synchronous_commit', ?, false), set_config('client_min_messages', ?, false)
      """;

  private final CoreDialect core;
  private final GlobalIds ids;
  private final String ownerName;
  private final String witnessPrefix;

  /**
   * The branches that a rebind has left in the previous database of the same server. HikariCP
   * closes a connection after their error, so only the repeated command can proceed.
   */
  private final Set<Long> idsInOtherDatabase = ConcurrentHashMap.newKeySet();

  /** {@code connection} has the role that is to own the prepared transactions. */
  PostgresqlPreparedDialect(Connection connection, CoreDialect core, GlobalIds ids)
      throws SQLException {
    this.core = core;
    this.ids = ids;
    ownerName = Queries.queryString(connection, "SELECT current_user");
    // Only its owner can finish a transaction, and the application may have set another role.
    // Deferred triggers run first, because they need the application's role.
    witnessPrefix =
        "CLOSE quorate_guard; SET CONSTRAINTS ALL IMMEDIATE; SET LOCAL ROLE %s; INSERT INTO %s VALUES ("
            .formatted(core.quoteIdentifier(ownerName), WitnessTable.quoteName(core));
  }

  @Override
  public List<String> listProblems(Connection connection) throws SQLException {
    return Queries.queryString(connection, "SHOW max_prepared_transactions").equals("0")
        ? List.of(
            "max_prepared_transactions is 0. Set it to at least twice max_connections, also on each standby, and restart the server")
        : List.of();
  }

  @Override
  public void checkPhaseTwoConnection(Connection connection) throws SQLException {
    if (!DatabaseProduct.POSTGRESQL.getServerInspector().keepsServer(connection)) {
      throw SqlStates.createRefusal(
          "phase two of prepared branches through a pooler such as PgBouncer, because it fences with a lock of the session. Give it a direct connection with quorate.data-source.phase-two.url or DataSourceOptions.Builder.setPhaseTwoDataSource");
    }
    String sql =
        "SELECT rolname FROM pg_roles WHERE rolname = current_user AND rolname <> ? AND NOT rolsuper";
    for (String roleName : Queries.queryStrings(connection, sql, ownerName)) {
      throw SqlStates.createRefusal(
          "the role %s for phase two, because only %s or a superuser can finish its prepared transactions"
              .formatted(roleName, ownerName));
    }
  }

  @Override
  public boolean beginBranch(Connection connection, BranchStart start) throws SQLException {
    connection.setAutoCommit(false);
    String sql =
        start.isolation() == null
            ? BEGIN_SQL
            : "SET TRANSACTION ISOLATION LEVEL " + start.isolation() + "; " + BEGIN_SQL;
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setLong(1, computeLockKey(start.transactionId()));
      statement.setString(2, Long.toString(start.lockTimeoutMs()));
      statement.setString(3, Long.toString(start.timeoutMs()));
      statement.setString(4, Long.toString(start.timeoutMs()));
      boolean hasRows = statement.execute();
      while (!hasRows) {
        hasRows = statement.getMoreResults();
      }
      try (ResultSet row = statement.getResultSet()) {
        return row.next() && row.getBoolean(1);
      }
    }
  }

  /**
   * Returns the script of {@link #beginBranch} for another process. The last result has the columns
   * {@code is_only_execution} and {@code is_bound_server}.
   */
  String formatBeginSql(BranchStart start, String serverDescription) {
    return "BEGIN; %s; %s, %s = pg_catalog.convert_from(pg_catalog.decode('%s', 'hex'), 'UTF8') AS is_bound_server"
        .formatted(
            GUARD_SQL,
            START_SQL.formatted(
                "CAST('" + computeLockKey(start.transactionId()) + "' AS bigint)",
                "'" + start.lockTimeoutMs() + "'",
                "'" + start.timeoutMs() + "'"),
            PostgresqlInspector.DESCRIPTION_SQL,
            HexFormat.of().formatHex(serverDescription.getBytes(StandardCharsets.UTF_8)));
  }

  /** A row lock assigns a transaction id too. */
  @Override
  public boolean tryEndReadOnlyBranch(Connection connection, Set<String> routineNames)
      throws SQLException {
    String sql = routineNames.isEmpty() ? HAS_WRITTEN_SQL : HAS_EFFECT_SQL;
    String[] parameters =
        routineNames.isEmpty() ? new String[0] : new String[] {String.join(" ", routineNames)};
    if (Queries.queryRows(connection, sql, row -> row.getBoolean(1), parameters).get(0)) {
      return false;
    }
    Queries.executeSql(connection, READ_ONLY_END_SQL);
    return true;
  }

  @Override
  public void prepareBranch(Connection connection, long transactionId, long branchId)
      throws SQLException {
    StandbyWaits.executeCommit(connection, formatPrepareSql(transactionId, branchId));
  }

  String formatPrepareSql(long transactionId, long branchId) {
    return witnessPrefix
        + transactionId
        + ", "
        + branchId
        + ", "
        + core.formatDurableValue("false")
        + "); PREPARE TRANSACTION "
        + ids.formatLiteral(transactionId);
  }

  @Override
  public void rollBackBranch(Connection connection, long transactionId) throws SQLException {
    if (!connection.getAutoCommit()) {
      connection.rollback();
      connection.setAutoCommit(true);
    }
  }

  @Override
  public boolean hasTransactionEnded(Connection connection) {
    try {
      Queries.executeSql(connection, "MOVE 0 IN quorate_guard");
      return false;
    } catch (SQLException failure) {
      return !ABORTED_TRANSACTION.equals(failure.getSQLState());
    }
  }

  @Override
  public void moveSavepoint(Connection connection, String name, boolean exists)
      throws SQLException {
    Queries.executeSql(connection, (exists ? "RELEASE " + name + "; " : "") + "SAVEPOINT " + name);
  }

  /** pgJDBC adds it to its {@code BEGIN}, which also works through a pooler. */
  @Override
  public void setWritesRefused(Connection connection, boolean isRefused) throws SQLException {
    connection.setReadOnly(isRefused);
  }

  @Override
  public boolean refusesWritesOnlyInTransaction() {
    return true;
  }

  @Override
  public boolean appliesReadOnlyHint(Connection connection) throws SQLException {
    boolean wasReadOnly = connection.isReadOnly();
    connection.setAutoCommit(false);
    connection.setReadOnly(true);
    String setting = Queries.queryString(connection, "SHOW transaction_read_only");
    connection.rollback();
    connection.setReadOnly(wasReadOnly);
    connection.setAutoCommit(true);
    return setting.equals("on");
  }

  @Override
  public void setSessionReadOnly(Connection connection, boolean isReadOnly) throws SQLException {
    if (isReadOnly && !DatabaseProduct.POSTGRESQL.getServerInspector().keepsServer(connection)) {
      throw SqlStates.createRefusal(
          "the driver's own API in autocommit mode without a declared scope, behind a pooler such as PgBouncer. Turn autocommit off, or use TransactionContext.runLocal");
    }
    Queries.executeSql(
        connection, "SET default_transaction_read_only = " + (isReadOnly ? "on" : "DEFAULT"));
  }

  /** The end of a subtransaction restores its parent's access mode. */
  @Override
  public @Nullable Object runReadOnly(Connection connection, Target.Execution execution)
      throws SQLException {
    Queries.executeSql(connection, "SAVEPOINT quorate_read_only; SET TRANSACTION READ ONLY");
    Object result = execution.runStatement();
    Queries.executeSql(connection, "RELEASE quorate_read_only");
    return result;
  }

  @Override
  public void rollBackSqlTransaction(Connection connection) throws SQLException {
    Queries.executeSql(connection, "ROLLBACK");
  }

  /** {@link Connection#getSchema} returns only the first entry of the search path. */
  @Override
  public SessionSettings.Reset saveSchema(Connection connection) throws SQLException {
    String searchPath = Queries.queryString(connection, "SHOW search_path");
    return () -> {
      // pgJDBC discards its server-side statements when it sees such a SET.
      try (PreparedStatement statement =
          connection.prepareStatement(
              "SET search_path = DEFAULT; SELECT pg_catalog.set_config('search_path', ?, false)")) {
        statement.setString(1, searchPath);
        statement.execute();
      }
    };
  }

  /** The restored value lasts until the end of the branch, so it cannot stay in the pool. */
  @Override
  public SessionValues.SavedValue saveValue(Connection connection, String name, int copyIndex)
      throws SQLException {
    // Its text is in JSON, so that NULL differs from every value.
    String sql = "SELECT pg_catalog.json_build_array(pg_catalog.current_setting(?, true))";
    String json = Queries.queryString(connection, sql, name);
    return () -> Queries.queryStrings(connection, RESTORE_SETTING_SQL, name, json);
  }

  /** A view that a trigger makes updatable may have no rows to lock. */
  @Override
  public String findLockClause(Connection connection, String tableSql) throws SQLException {
    String sql =
        "SELECT ' FOR NO KEY UPDATE' FROM pg_catalog.pg_class WHERE oid = pg_catalog.to_regclass(?) AND relkind IN ('r', 'p')";
    return String.join("", Queries.queryStrings(connection, sql, tableSql));
  }

  @Override
  public List<String> listPrimaryKey(Connection connection, String tableSql) throws SQLException {
    String sql =
        """
        SELECT pg_catalog.quote_ident(attname) FROM pg_catalog.pg_constraint
        JOIN pg_catalog.pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
        WHERE conrelid = pg_catalog.to_regclass(?) AND contype = 'p'
        """;
    return Queries.queryStrings(connection, sql, tableSql);
  }

  @Override
  public Upsert.TableDefinition loadTableDefinition(Connection connection, String tableSql)
      throws SQLException {
    String columnSql =
        """
        SELECT pg_catalog.quote_ident(attname) FROM pg_catalog.pg_attribute
        WHERE attrelid = pg_catalog.to_regclass(?) AND attnum > 0 AND NOT attisdropped
        ORDER BY attnum
        """;
    String keySql =
        """
        SELECT pg_catalog.string_agg(pg_catalog.quote_ident(attname), pg_catalog.chr(10))
        FROM pg_catalog.pg_constraint
        JOIN pg_catalog.pg_attribute ON attrelid = conrelid AND attnum = ANY (conkey)
        WHERE conrelid = pg_catalog.to_regclass(?) AND contype IN ('p', 'u') GROUP BY conname
        """;
    return new Upsert.TableDefinition(
        Queries.queryStrings(connection, columnSql, tableSql),
        Queries.queryStrings(connection, keySql, tableSql).stream()
            .map(key -> key.lines().toList())
            .toList());
  }

  /** Unlike {@code pg_partition_tree}, {@code pg_inherits} locks no partition. */
  @Override
  public long countUpdatedRows(Connection connection, String tableSql) throws SQLException {
    String sql =
        """
        WITH RECURSIVE part (id) AS (
          SELECT CAST(pg_catalog.to_regclass(?) AS oid)
          UNION ALL SELECT pg_catalog.unnest(
            ARRAY(SELECT inhrelid FROM pg_catalog.pg_inherits WHERE inhparent = id)) FROM part)
        SELECT pg_catalog.sum(pg_catalog.pg_stat_get_xact_tuples_updated(id)) FROM part
        """;
    return Queries.queryRows(connection, sql, row -> row.getLong(1), tableSql).get(0);
  }

  @Override
  public RoutineCall.Definition loadRoutineDefinition(Connection connection, RoutineCall call)
      throws SQLException {
    String sql =
        """
        SELECT CASE WHEN NOT prosecdef AND proconfig IS NULL AND lanname IN ('sql', 'plpgsql')
            THEN prosrc ELSE '' END,
          pg_catalog.array_to_string(ARRAY(
            SELECT COALESCE(proargnames[number], '') FROM pg_catalog.generate_series(1, pronargs) AS number
            WHERE proargmodes IS NULL OR CAST(proargmodes[1:number] AS text[]) <@ '{i,b}'
            ORDER BY number), pg_catalog.chr(10))
        FROM pg_catalog.pg_proc JOIN pg_catalog.pg_language ON pg_language.oid = prolang
        JOIN pg_catalog.pg_namespace ON pg_namespace.oid = pronamespace
        WHERE proname = CAST(? AS name) AND CASE CAST(? AS text)
          WHEN '' THEN pg_catalog.pg_function_is_visible(pg_proc.oid) WHEN nspname THEN true END
        """;
    List<RoutineCall.Definition> definitions =
        Queries.queryRows(
            connection,
            sql,
            row ->
                new RoutineCall.Definition(
                    row.getString(1), List.of(row.getString(2).split("\n", -1))),
            call.name(),
            call.schema());
    return definitions.size() == 1 ? definitions.get(0) : RoutineCall.Definition.UNKNOWN;
  }

  @Override
  public StatementEffects scanSql(String sql) {
    return StatementScanner.scanSql(sql, /* isPostgresql= */ true);
  }

  @Override
  public boolean hasWritingRoutine(Connection connection, Set<String> names) throws SQLException {
    String sql =
        "SELECT proname FROM pg_catalog.pg_proc WHERE provolatile = 'v' AND pg_catalog.lower(proname) = ANY (pg_catalog.string_to_array(pg_catalog.lower(?), ','))";
    return !Queries.queryStrings(connection, sql, String.join(",", names)).isEmpty();
  }

  @Override
  public boolean detectsWrites() {
    return true;
  }

  @Override
  public Optional<Boolean> findWrite(Connection connection, boolean hasSavepoint) {
    try {
      int idCount = Integer.parseInt(Queries.queryString(connection, ID_COUNT_SQL));
      return Optional.of(idCount > (hasSavepoint ? 1 : 0));
    } catch (SQLException aborted) {
      return Optional.empty();
    }
  }

  @Override
  public boolean rollBackWrites(Connection connection, String name) throws SQLException {
    String idCount = Queries.queryString(connection, ID_COUNT_SQL);
    Queries.executeSql(connection, "ROLLBACK TO SAVEPOINT " + name);
    return !Queries.queryString(connection, ID_COUNT_SQL).equals(idCount);
  }

  @Override
  public boolean needsUntypedStrings() {
    return true;
  }

  @Override
  public boolean protectsReads(int isolation) {
    return isolation >= Connection.TRANSACTION_REPEATABLE_READ;
  }

  /** Returns whether a branch of the transaction is open or prepared, in autocommit mode. */
  boolean hasBranch(Connection connection, long transactionId) throws SQLException {
    String sql = "SELECT pg_catalog.pg_try_advisory_xact_lock(CAST(? AS bigint))";
    String lockKey = Long.toString(computeLockKey(transactionId));
    return !Queries.queryRows(connection, sql, row -> row.getBoolean(1), lockKey).get(0);
  }

  @Override
  public boolean abortsOnFailure() {
    return true;
  }

  @Override
  public boolean losesLocksInCrash() {
    return false;
  }

  @Override
  public boolean finishPrepared(Connection connection, long transactionId, boolean commits)
      throws SQLException {
    if (idsInOtherDatabase.contains(transactionId)
        && !listPrepared(connection).containsKey(transactionId)) {
      return false;
    }
    try {
      StandbyWaits.executeCommit(
          connection,
          (commits ? "COMMIT PREPARED " : "ROLLBACK PREPARED ") + ids.formatLiteral(transactionId));
      return true;
    } catch (SQLException failure) {
      if (UNDEFINED_OBJECT.equals(failure.getSQLState())) {
        return false;
      } else if (OTHER_DATABASE.equals(failure.getSQLState())) {
        idsInOtherDatabase.add(transactionId);
      }
      throw failure;
    }
  }

  @Override
  public Map<Long, Duration> listPrepared(Connection connection) throws SQLException {
    String sql =
        """
        SELECT gid, CAST(1000 * date_part('epoch', clock_timestamp() - prepared) AS bigint)
        FROM pg_prepared_xacts WHERE database = current_database() AND starts_with(gid, ?)
        """;
    Map<Long, Duration> agesById = new HashMap<>();
    for (Map.Entry<String, Long> row :
        Queries.queryRows(
            connection, sql, each -> Map.entry(each.getString(1), each.getLong(2)), ids.prefix())) {
      Long transactionId = ids.findTransactionId(row.getKey());
      if (transactionId != null) {
        agesById.put(transactionId, Duration.ofMillis(Math.max(0, row.getValue())));
      }
    }
    return agesById;
  }

  @Override
  public String formatDeletion(List<PhaseTwoBatch.EndedBranch> branches) {
    // The addition keeps the planner from searching the index for every combination.
    return "DELETE FROM %s WHERE transaction_id = ANY ('{%s}') AND branch_id + 0 = ANY ('{%s}')"
        .formatted(
            WitnessTable.quoteName(core),
            branches.stream()
                .map(each -> Long.toString(each.transactionId()))
                .collect(Collectors.joining(",")),
            branches.stream()
                .map(each -> Long.toString(each.branchId()))
                .collect(Collectors.joining(",")));
  }

  @Override
  public PhaseTwoConnection.Reset configurePhaseTwo(Connection connection, Duration idleTimeout)
      throws SQLException {
    String[] previous =
        Queries.queryRows(
                connection,
                """
                SELECT current_setting('lock_timeout'), current_setting('idle_session_timeout'),
                  current_setting('default_transaction_isolation'),
                  current_setting('synchronous_commit'), current_setting('client_min_messages')
                """,
                row ->
                    new String[] {
                      row.getString(1),
                      row.getString(2),
                      row.getString(3),
                      row.getString(4),
                      row.getString(5)
                    })
            .get(0);
    Queries.queryStrings(
        connection,
        PHASE_TWO_SETTINGS_SQL,
        Long.toString(PhaseTwoConnection.LOCK_TIMEOUT.toMillis()),
        Long.toString(idleTimeout.toMillis()),
        "read committed",
        previous[3].equals("off") || previous[3].equals("local") ? "on" : previous[3],
        "warning"); // A cancelled wait for the standby is reported as a warning.
    return () -> Queries.queryStrings(connection, PHASE_TWO_SETTINGS_SQL, previous);
  }

  @Override
  public void lockFence(Connection connection) throws SQLException {
    Queries.queryStrings(connection, "SELECT pg_advisory_lock_shared(" + formatFenceKey() + ")");
  }

  @Override
  public void lockAllFences(Connection connection) throws SQLException {
    Queries.queryStrings(connection, "SELECT pg_advisory_lock(" + formatFenceKey() + ")");
  }

  @Override
  public void unlockFences(Connection connection) throws SQLException {
    Queries.queryStrings(connection, "SELECT pg_advisory_unlock_all()");
  }

  private String formatFenceKey() {
    return "CAST('" + ids.resourceHash() + "' AS bigint)";
  }

  long computeLockKey(long transactionId) {
    return ids.resourceHash() ^ transactionId;
  }
}
