package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.DefinitionProbes;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes.Checks;
import dev.quorate.jdbc.internal.dialect.SqlExecutor;
import dev.quorate.jdbc.internal.dialect.StatementPreparer;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Both servers parse a prepared statement again once the definition of one of its tables has left
 * their cache, as after any DDL or a new trigger. A probe is prepared under the binary character
 * set and is invalid under any other, so that second parse fails. Until then it costs a few
 * microseconds, and unlike {@code information_schema} it ignores the transaction's snapshot.
 */
final class MysqlProbes implements DefinitionProbes {
  /** ER_COLLATION_CHARSET_MISMATCH, which the other checks signal too. */
  private static final int CHECK_FAILED = 1253;

  /** ER_UNKNOWN_STMT_HANDLER, after a pool has reset the connection. */
  private static final int UNKNOWN_STATEMENT = 1243;

  static final String COMPOUND_PREFIX = "BEGIN NOT ATOMIC ";

  private static final String NAME_PREFIX = "quorate_probe_";

  /** MySQL's procedure cannot compute a statement's name, so it lists this many. */
  private static final int MASK_PROBE_COUNT = 32;

  /** ER_SP_DOES_NOT_EXIST and ER_PROCACCESS_DENIED_ERROR. */
  private static final Set<Integer> UNAVAILABLE_PROCEDURE_ERRORS = Set.of(1305, 1370);

  private final ServerSettings settings;
  private volatile boolean hasBeginProcedure = true;

  MysqlProbes(ServerSettings settings) {
    this.settings = settings;
  }

  /** Returns the statements of a procedure that run the probes in {@link #computeMask}. */
  static String formatMaskDispatch(String maskName) {
    return formatMaskDispatch(maskName, 0);
  }

  /** The tests are nested, so that the procedure skips those after the highest probe. */
  private static String formatMaskDispatch(String maskName, int firstNumber) {
    int endNumber = Math.max(4, 2 * firstNumber);
    String tests =
        IntStream.range(firstNumber, endNumber)
            .mapToObj(
                number ->
                    "IF %s & %s THEN EXECUTE %s%s; END IF;"
                        .formatted(maskName, 1L << number, NAME_PREFIX, number))
            .collect(Collectors.joining("\n  "));
    return endNumber == MASK_PROBE_COUNT
        ? tests
        : "%s\n  IF %s >= %s THEN\n  %s\n  END IF;"
            .formatted(tests, maskName, 1L << endNumber, formatMaskDispatch(maskName, endNumber));
  }

  /** Returns a statement of MariaDB that fails as a check if {@code condition} holds. */
  static String formatCheck(String condition, String message) {
    return "IF %s THEN SIGNAL SQLSTATE '42000' SET MYSQL_ERRNO = %s, MESSAGE_TEXT = '%s'; END IF"
        .formatted(condition, CHECK_FAILED, message);
  }

  static long computeMask(Checks checks) {
    long mask = 0;
    for (int number : checks.probeNumbers()) {
      mask |= 1L << number;
    }
    return mask;
  }

  /**
   * Returns the start of a compound statement of MariaDB that runs the probes, {@code writeSql} and
   * the reference checks.
   */
  static StringBuilder beginCompoundStatement(String writeSql, Checks checks) {
    StringBuilder sql = new StringBuilder(512).append(COMPOUND_PREFIX);
    appendProbes(sql, checks).append(writeSql);
    for (String check : checks.referenceChecks()) {
      sql.append(check).append("; ");
    }
    return sql;
  }

  @Override
  public void prepareProbe(Connection connection, int probeNumber, TableName table)
      throws SQLException {
    checkNotTemporary(connection, table);
    // A probe that precedes a write takes its metadata lock; an upgrade would deadlock with DDL.
    String probe =
        "DO '' COLLATE `binary`, (SELECT 1 FROM %s WHERE FALSE FOR UPDATE)"
            .formatted(MysqlDialect.quoteTableName(table));
    Queries.executeSql(
        connection,
        "SET @quorate_collation = @@collation_connection, collation_connection = 'binary'");
    try {
      prepareStatement(connection, probeNumber, probe);
    } finally {
      Queries.executeSql(connection, "SET collation_connection = @quorate_collation");
    }
  }

  @Override
  public @Nullable StatementPreparer createPreparer(Connection handle) throws SQLException {
    return ConnectorJPreparer.createPreparer(settings, handle);
  }

  @Override
  public void prepareStatement(Connection connection, int probeNumber, String sql)
      throws SQLException {
    Queries.executeSql(
        connection, "PREPARE " + NAME_PREFIX + probeNumber + " FROM " + settings.quoteString(sql));
  }

  /** MySQL has no timeout for idle transactions, and that for idle connections includes them. */
  @Override
  public String formatIdleTimeout(@Nullable Duration timeout) {
    return "SET wait_timeout = "
        + (timeout == null ? settings.waitTimeoutS() : MysqlDialect.roundUpToSeconds(timeout));
  }

  @Override
  public void runChecks(SqlExecutor executor, Checks checks) throws SQLException {
    if (settings.isMariadb()) {
      executor.executeSql(beginCompoundStatement("", checks).append("END").toString());
      return;
    }
    if (checks.probeNumbers().size() > 1 && hasBeginProcedure && canPrecedeUndoInsert(checks)) {
      try {
        executor.executeSql(formatBegin(checks)); // The open transaction continues.
        return;
      } catch (SQLException failure) {
        if (!UNAVAILABLE_PROCEDURE_ERRORS.contains(failure.getErrorCode())) {
          throw failure;
        }
        hasBeginProcedure = false;
      }
    }
    for (int number : checks.probeNumbers()) {
      executor.executeSql("EXECUTE " + NAME_PREFIX + number);
    }
  }

  /** MariaDB with its own driver would gain nothing for an update. */
  @Override
  public boolean canBeginTransaction(int probeNumber) {
    return settings.keepsServerSession()
        && (settings.isMariadb()
            ? !settings.usesMariadbDriver()
            : hasBeginProcedure && probeNumber < MASK_PROBE_COUNT);
  }

  /** MySQL never commits a transaction whose SET autocommit statement has also read a table. */
  @Override
  public String formatBegin(Checks checks) {
    return settings.isMariadb()
        ? appendProbes(new StringBuilder("BEGIN NOT ATOMIC SET autocommit = 0; "), checks) + "END"
        : "CALL "
            + MysqlDialect.quoteName(settings.homeSchema())
            + ".quorate_begin_branch("
            + computeMask(checks)
            + ")";
  }

  @Override
  public boolean recordBeginFailure(SQLException failure) {
    if (UNAVAILABLE_PROCEDURE_ERRORS.contains(failure.getErrorCode())) {
      hasBeginProcedure = false;
      return true;
    }
    return isCheckFailure(failure);
  }

  @Override
  public String getCommitSql() {
    return "SET autocommit = 1";
  }

  /** MySQL has no compound statement outside a stored program. */
  @Override
  public boolean canPrecedeQuery() {
    return settings.isMariadb();
  }

  @Override
  public String formatCheckedQuery(Checks checks, String querySql) {
    return beginCompoundStatement("", checks).append(querySql).append("; END").toString();
  }

  @Override
  public boolean canPrecedeUndoInsert(Checks checks) {
    return settings.isMariadb()
        || checks.probeNumbers().stream().allMatch(number -> number < MASK_PROBE_COUNT);
  }

  @Override
  public boolean isCheckFailure(SQLException failure) {
    return failure.getErrorCode() == CHECK_FAILED || failure.getErrorCode() == UNKNOWN_STATEMENT;
  }

  private static StringBuilder appendProbes(StringBuilder sql, Checks checks) {
    for (int number : checks.probeNumbers()) {
      sql.append("EXECUTE ").append(NAME_PREFIX).append(number).append("; ");
    }
    return sql;
  }

  /**
   * The catalog omits a temporary table that hides {@code table} from this session. Creating one
   * invalidates the table's probe.
   */
  private static void checkNotTemporary(Connection connection, TableName table)
      throws SQLException {
    String sql = "SHOW CREATE TABLE " + MysqlDialect.quoteTableName(table);
    if (Queries.queryRows(connection, sql, row -> row.getString(2))
        .get(0)
        .startsWith("CREATE TEMPORARY")) {
      throw SqlErrors.createRefusal(
          "a write to a temporary table that has the name of the table " + table);
    }
  }
}
