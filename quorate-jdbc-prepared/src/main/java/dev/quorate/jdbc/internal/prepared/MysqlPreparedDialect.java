package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.jdbc.internal.core.PhaseTwoConnection;
import dev.quorate.jdbc.internal.product.CoreDialect;
import dev.quorate.jdbc.internal.product.DatabaseProduct;
import dev.quorate.jdbc.internal.product.Drivers;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.SqlStates;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** MySQL's XA statements. See journal/decisions/jdbc/prepared-branches.md. */
final class MysqlPreparedDialect implements PreparedDialect {
  private static final int[] MIN_VERSION = {8, 0, 30};

  /** All instances must agree on it. */
  private static final int FENCE_COUNT = 16;

  private static final int ER_SP_DOES_NOT_EXIST = 1305;
  private static final int XAER_NOTA = 1397;
  private static final int XAER_RMFAIL = 1399;
  private static final int XAER_RMERR = 1401;
  private static final int XA_RBROLLBACK = 1402;
  private static final int XAER_DUPID = 1440;
  private static final int XA_RBTIMEOUT = 1613;
  private static final int XA_RBDEADLOCK = 1614;

  /** The errors of {@code XA END} and {@code XA ROLLBACK} for a branch that is past that step. */
  private static final Set<Integer> ENDED_ERRORS =
      Set.of(XAER_NOTA, XAER_RMFAIL, XA_RBROLLBACK, XA_RBTIMEOUT, XA_RBDEADLOCK);

  /** With another {@code completion_type}, a plain one begins a transaction or disconnects. */
  private static final String ROLLBACK_SQL = "ROLLBACK AND NO CHAIN NO RELEASE";

  /** The driver does not notice if the application turns autocommit off with SQL. */
  private static final String RESET_SQL =
      "SET SESSION innodb_lock_wait_timeout = @quorate_row_timeout,"
          + " SESSION lock_wait_timeout = @quorate_table_timeout,"
          + " SESSION wait_timeout = @quorate_idle_timeout, SESSION autocommit = 1";

  private final CoreDialect core;
  private final GlobalIds ids;

  MysqlPreparedDialect(CoreDialect core, GlobalIds ids) {
    this.core = core;
    this.ids = ids;
  }

  @Override
  public List<String> listProblems(Connection connection) throws SQLException {
    String version = Queries.queryString(connection, "SELECT VERSION()");
    int[] numbers =
        Arrays.stream(version.split("\\D+", -1)).limit(3).mapToInt(Integer::parseInt).toArray();
    if (Arrays.compare(numbers, MIN_VERSION) < 0) {
      return List.of(
          "MySQL "
              + version
              + " can lose a prepared transaction in a crash. Upgrade to 8.0.30 or later");
    }
    List<String> problems =
        new ArrayList<>(
            Queries.queryStrings(
                connection,
                """
                SELECT 'xa_detach_on_prepare is OFF, so phase two could not finish a branch. Set it to ON'
                FROM DUAL WHERE NOT @@xa_detach_on_prepare
                UNION ALL
                SELECT 'binlog_format is not ROW, which is unsafe with XA transactions'
                FROM DUAL WHERE @@log_bin AND @@binlog_format <> 'ROW'
                """));
    String tablesSql =
        """
        SELECT table_name, engine FROM information_schema.tables
        WHERE table_schema = ? AND table_type = 'BASE TABLE' AND engine <> 'InnoDB'
        """;
    problems.addAll(
        Queries.queryRows(
            connection,
            tablesSql,
            row ->
                "table %s has the engine %s, whose writes no rollback reverses. Convert it to InnoDB"
                    .formatted(row.getString(1), row.getString(2)),
            core.getHomeSchema()));
    if (!Drivers.keepsServerSession(connection)) {
      problems.add(
          "the driver can reconnect, after which a branch's statements would commit by themselves. Remove autoReconnect and any failover or load-balancing mode from the URL");
    }
    try {
      listPrepared(connection);
    } catch (SQLException failure) {
      if (failure.getErrorCode() != XAER_RMERR) {
        throw failure;
      }
      problems.add("the account cannot list prepared transactions. GRANT XA_RECOVER_ADMIN ON *.*");
    }
    return List.copyOf(problems);
  }

  @Override
  public void checkPhaseTwoConnection(Connection connection) throws SQLException {
    if (!DatabaseProduct.MYSQL.getServerInspector().keepsServer(connection)) {
      throw SqlStates.createRefusal(
          "phase two of prepared branches through a proxy, because it fences with a lock of the session. Give it a direct connection with quorate.data-source.phase-two.url or DataSourceOptions.Builder.setPhaseTwoDataSource");
    }
    listPrepared(connection);
  }

  /** The server refuses a second branch with the identifier, whether that is open or prepared. */
  @Override
  public boolean beginBranch(Connection connection, BranchStart start) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(formatTimeoutsSql(start.lockTimeoutMs(), start.timeoutMs()));
      if (start.isolation() != null) {
        statement.execute("SET TRANSACTION ISOLATION LEVEL " + start.isolation());
      }
      statement.execute("XA START " + ids.formatLiteral(start.transactionId()));
      return true;
    } catch (SQLException failure) {
      if (failure.getErrorCode() == XAER_DUPID) {
        return false;
      }
      throw failure;
    }
  }

  /** No unprivileged query tells whether a transaction holds row locks. */
  @Override
  public boolean tryEndReadOnlyBranch(Connection connection, Set<String> routineNames) {
    return false;
  }

  @Override
  public void prepareBranch(Connection connection, long transactionId, long branchId)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      // For execute, Connector/J would first ask the server whether the session is read-only.
      statement.executeUpdate(
          "INSERT INTO "
              + WitnessTable.quoteName(core)
              + " VALUES ("
              + transactionId
              + ", "
              + branchId
              + ", false)");
      statement.execute("XA END " + ids.formatLiteral(transactionId));
      statement.execute("XA PREPARE " + ids.formatLiteral(transactionId));
    }
  }

  /**
   * {@code XA ROLLBACK} would also end the prepared branch of another execution, so it runs only if
   * this session has one: otherwise a plain {@code ROLLBACK} is accepted, and does nothing.
   */
  @Override
  public void rollBackBranch(Connection connection, long transactionId) throws SQLException {
    if (!tryExecute(connection, ROLLBACK_SQL)) {
      tryExecute(connection, "XA END " + ids.formatLiteral(transactionId));
      tryExecute(connection, "XA ROLLBACK " + ids.formatLiteral(transactionId));
      Queries.executeSql(connection, ROLLBACK_SQL);
    }
  }

  @Override
  public void resetSession(Connection connection) throws SQLException {
    Queries.executeSql(connection, RESET_SQL);
  }

  @Override
  public void moveSavepoint(Connection connection, String name, boolean exists)
      throws SQLException {
    Queries.executeSql(connection, "SAVEPOINT " + name);
  }

  @Override
  public void setWritesRefused(Connection connection, boolean isRefused) throws SQLException {
    Queries.executeSql(
        connection, "SET SESSION TRANSACTION READ " + (isRefused ? "ONLY" : "WRITE"));
  }

  @Override
  public boolean refusesWritesOnlyInTransaction() {
    return false;
  }

  @Override
  public void rollBackSqlTransaction(Connection connection) throws SQLException {
    Queries.executeSql(connection, ROLLBACK_SQL);
    Queries.executeSql(connection, "SET autocommit = 1");
  }

  @Override
  public boolean hasRolledBack(Connection connection, SQLException failure) {
    FailureKind kind = core.classifyFailure(failure);
    try {
      return kind == FailureKind.TRANSACTION_ROLLBACK
          || (kind == FailureKind.LOCK_TIMEOUT
              && Queries.queryString(connection, "SELECT @@innodb_rollback_on_timeout")
                  .equals("1"));
    } catch (SQLException lostConnection) {
      return true;
    }
  }

  /** It follows a query, which has taken the branch's snapshot. */
  @Override
  public List<String> listPrimaryKey(Connection connection, String tableSql) throws SQLException {
    return Queries.queryRows(
        connection,
        "SHOW KEYS FROM " + tableSql + " WHERE Key_name = 'PRIMARY'",
        row -> core.quoteIdentifier(row.getString("Column_name")));
  }

  @Override
  public Upsert.TableDefinition loadTableDefinition(Connection connection, String tableSql)
      throws SQLException {
    List<String> columns =
        Queries.queryRows(
            connection,
            "SHOW COLUMNS FROM " + tableSql + " WHERE Extra NOT LIKE '%INVISIBLE%'",
            row -> core.quoteIdentifier(row.getString("Field")));
    Map<String, List<String>> keysByName = new LinkedHashMap<>();
    for (Map.Entry<String, String> part :
        Queries.queryRows(
            connection,
            "SHOW KEYS FROM " + tableSql + " WHERE Non_unique = 0",
            row ->
                Map.entry(
                    row.getString("Key_name"),
                    Objects.requireNonNullElse(row.getString("Column_name"), "")))) {
      keysByName.computeIfAbsent(part.getKey(), name -> new ArrayList<>()).add(part.getValue());
    }
    return new Upsert.TableDefinition(
        columns,
        keysByName.values().stream()
            .filter(key -> !key.contains(""))
            .map(key -> key.stream().map(core::quoteIdentifier).toList())
            .toList());
  }

  /** It follows a query, which has taken the branch's snapshot. */
  @Override
  public RoutineCall.Definition loadRoutineDefinition(Connection connection, RoutineCall call)
      throws SQLException {
    String sql =
        """
        SELECT r.routine_definition, p.parameter_name, p.parameter_mode
        FROM information_schema.routines r LEFT JOIN information_schema.parameters p
          ON p.specific_schema = DATABASE() AND p.specific_name = r.routine_name
          AND p.routine_type = 'PROCEDURE'
        WHERE r.routine_schema = DATABASE() AND r.routine_name = ? AND r.routine_type = 'PROCEDURE'
          AND r.routine_definition IS NOT NULL
          AND (r.security_type = 'INVOKER' OR r.definer = CURRENT_USER())
        ORDER BY p.ordinal_position
        """;
    if (!call.schema().isEmpty() && !call.schema().equalsIgnoreCase(connection.getCatalog())) {
      return RoutineCall.Definition.UNKNOWN;
    }
    // The name is empty for an output parameter, and in the only row of a routine without any.
    List<Map.Entry<String, String>> rows =
        Queries.queryRows(
            connection,
            sql,
            row ->
                Map.entry(
                    row.getString(1),
                    String.valueOf(row.getString(3)).startsWith("IN") ? row.getString(2) : ""),
            call.name());
    return rows.isEmpty()
        ? RoutineCall.Definition.UNKNOWN
        : new RoutineCall.Definition(
            rows.get(0).getKey(),
            rows.stream().map(Map.Entry::getValue).takeWhile(name -> !name.isEmpty()).toList());
  }

  @Override
  public StatementEffects scanSql(String sql) {
    return StatementScanner.scanSql(sql, /* isPostgresql= */ false);
  }

  /** The copy is another variable, which keeps the type and the collation. */
  @Override
  public SessionValues.SavedValue saveValue(Connection connection, String name, int copyIndex)
      throws SQLException {
    String variable =
        StatementScanner.isSystemVariable(name)
            ? "@@session." + name.substring(1)
            : "@" + core.quoteIdentifier(name);
    String copy = "@quorate_copy_" + copyIndex;
    Queries.executeSql(connection, "SET " + copy + " = " + variable);
    return () -> Queries.executeSql(connection, "SET " + variable + " = " + copy);
  }

  /** These counters include the statements of routines. */
  @Override
  public long countWrites(Connection connection) throws SQLException {
    String sql =
        "SHOW SESSION STATUS WHERE Variable_name IN ('Com_insert', 'Com_insert_select', 'Com_replace', 'Com_replace_select', 'Com_update', 'Com_update_multi', 'Com_delete', 'Com_delete_multi')";
    return Queries.queryRows(connection, sql, row -> row.getLong(2)).stream()
        .mapToLong(Long::longValue)
        .sum();
  }

  /** No built-in function writes. See {@link EngineCheck} for the choice of {@code SHOW}. */
  @Override
  public boolean hasWritingRoutine(Connection connection, Set<String> names) throws SQLException {
    for (String name : names) {
      try {
        Queries.executeSql(connection, "SHOW CREATE FUNCTION " + core.quoteIdentifier(name));
        return true;
      } catch (SQLException failure) {
        if (failure.getErrorCode() != ER_SP_DOES_NOT_EXIST) {
          throw failure;
        }
      }
    }
    return false;
  }

  /** InnoDB calls it a semi-consistent read. */
  @Override
  public boolean skipsLockedRows(int isolation) {
    return isolation <= Connection.TRANSACTION_READ_COMMITTED;
  }

  @Override
  public boolean protectsReads(int isolation) {
    return isolation == Connection.TRANSACTION_SERIALIZABLE;
  }

  @Override
  public boolean abortsOnFailure() {
    return false;
  }

  @Override
  public boolean losesLocksInCrash() {
    return true;
  }

  @Override
  public boolean finishPrepared(Connection connection, long transactionId, boolean commits)
      throws SQLException {
    try {
      Queries.executeSql(
          connection, (commits ? "XA COMMIT " : "XA ROLLBACK ") + ids.formatLiteral(transactionId));
      return true;
    } catch (SQLException failure) {
      if (failure.getErrorCode() == XAER_NOTA) {
        return false;
      }
      throw failure;
    }
  }

  @Override
  public Map<Long, Duration> listPrepared(Connection connection) throws SQLException {
    Map<Long, Duration> agesById = new HashMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("XA RECOVER")) {
      while (rows.next()) {
        Long transactionId =
            ids.findTransactionId(new String(rows.getBytes("data"), StandardCharsets.ISO_8859_1));
        if (transactionId != null) {
          agesById.put(transactionId, Duration.ZERO);
        }
      }
    }
    return agesById;
  }

  @Override
  public PhaseTwoConnection.Reset configurePhaseTwo(Connection connection, Duration idleTimeout)
      throws SQLException {
    int previousIsolation = connection.getTransactionIsolation();
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    Queries.executeSql(
        connection,
        formatTimeoutsSql(PhaseTwoConnection.LOCK_TIMEOUT.toMillis(), idleTimeout.toMillis()));
    return () -> {
      resetSession(connection);
      connection.setTransactionIsolation(previousIsolation);
    };
  }

  /**
   * With a plain condition, MySQL scans a small table, and waits for the witnesses of prepared
   * branches.
   */
  @Override
  public String formatDeletion(List<PhaseTwoBatch.EndedBranch> branches) {
    return "DELETE %s FROM (VALUES %s) AS ended (t, b) STRAIGHT_JOIN %1$s FORCE INDEX (PRIMARY) ON transaction_id = t AND branch_id = b"
        .formatted(
            WitnessTable.quoteName(core),
            branches.stream()
                .map(each -> "ROW(" + each.transactionId() + "," + each.branchId() + ")")
                .collect(Collectors.joining(",")));
  }

  /** A named lock is exclusive, so a session takes any free one. */
  @Override
  public void lockFence(Connection connection) throws SQLException {
    int firstIndex = ThreadLocalRandom.current().nextInt(FENCE_COUNT);
    for (int offset = 0; offset < FENCE_COUNT; offset++) {
      if (tryLockFence(connection, (firstIndex + offset) % FENCE_COUNT, /* timeoutS= */ 0)) {
        return;
      }
    }
    awaitFence(connection, firstIndex);
  }

  @Override
  public void lockAllFences(Connection connection) throws SQLException {
    for (int index = 0; index < FENCE_COUNT; index++) {
      awaitFence(connection, index);
    }
  }

  @Override
  public void unlockFences(Connection connection) throws SQLException {
    Queries.executeSql(connection, "DO RELEASE_ALL_LOCKS()");
  }

  private void awaitFence(Connection connection, int index) throws SQLException {
    if (!tryLockFence(connection, index, /* timeoutS= */ 1)) {
      throw new SQLTransientException("Another instance holds a fence of phase two", "55000");
    }
  }

  private boolean tryLockFence(Connection connection, int index, int timeoutS) throws SQLException {
    String sql = "SELECT GET_LOCK('" + ids.prefix() + "fence:" + index + "', " + timeoutS + ")";
    return "1".equals(Queries.queryString(connection, sql));
  }

  private static String formatTimeoutsSql(long lockTimeoutMs, long idleTimeoutMs) {
    return String.format(
        Locale.ROOT,
        "SET @quorate_row_timeout = @@innodb_lock_wait_timeout,"
            + " @quorate_table_timeout = @@lock_wait_timeout, @quorate_idle_timeout = @@wait_timeout,"
            + " SESSION innodb_lock_wait_timeout = %d, SESSION lock_wait_timeout = %1$d,"
            + " SESSION wait_timeout = %d",
        Math.max(1, Math.round(lockTimeoutMs / 1_000.0)),
        (idleTimeoutMs + 999) / 1_000);
  }

  /** Returns false after one of {@link #ENDED_ERRORS}. */
  private static boolean tryExecute(Connection connection, String sql) throws SQLException {
    try {
      Queries.executeSql(connection, sql);
      return true;
    } catch (SQLException failure) {
      if (ENDED_ERRORS.contains(failure.getErrorCode())) {
        return false;
      }
      throw failure;
    }
  }
}
