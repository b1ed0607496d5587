package dev.quorate.jdbc.internal.dialect.mysql;

import dev.quorate.jdbc.internal.dialect.Assertion;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.CommitSql;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialect.SessionReset;
import dev.quorate.jdbc.internal.dialect.NamespaceChecks;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.SqlSyntax.Feature;
import dev.quorate.jdbc.internal.dialect.SqlTemplate;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.product.Drivers;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.InformationSchema;
import dev.quorate.jdbc.internal.product.MysqlCoreDialect;
import dev.quorate.jdbc.internal.product.MysqlErrors;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The SQL fragments and session settings of MariaDB and MySQL. */
final class MysqlDialect extends MysqlCoreDialect implements Dialect {
  private static final int MAX_PARAMETER_COUNT = 65_535;

  private static final Pattern INDEX_PREFIX = Pattern.compile("LEFT\\((`.+`), (\\d+)\\)");

  /** Space in a packet for the text of the undo insert. */
  private static final int STATEMENT_OVERHEAD_BYTES = 1_024;

  private final ServerSettings settings;
  private final SqlSyntax syntax;
  private final MysqlCatalog catalog;
  private final StoredCode storedCode;
  private final DefinitionProbes probes;
  private final MysqlNamespaceChecks namespaceChecks;
  private final CommitSql commitSql;
  private final AtomicLong pendingSequenceValue = new AtomicLong();
  private volatile boolean acceptsScripts;

  MysqlDialect(ServerSettings settings) {
    super(
        settings.homeSchema(),
        settings.hasCaseSensitiveTableNames(),
        settings.rollsBackOnLockTimeout());
    this.settings = settings;
    syntax = settings.getSyntax();
    catalog = new MysqlCatalog(settings);
    storedCode = new MysqlStoredCode(settings);
    probes = new MysqlProbes(settings);
    namespaceChecks = new MysqlNamespaceChecks(settings, getAssertion());
    commitSql =
        settings.isMariadb()
            ? new MariadbCommitSql(settings.homeSchema())
            : new MysqlCommitSql(settings.homeSchema());
  }

  @Override
  public SqlSyntax getSyntax() {
    return syntax;
  }

  @Override
  public String foldIdentifier(Identifier identifier) {
    return identifier.text().toLowerCase(Locale.ROOT);
  }

  @Override
  public String readNamespace(Connection connection) throws SQLException {
    return readCurrentSchema(connection);
  }

  @Override
  public String inspectBorrowedConnection(Connection connection) throws SQLException {
    return Queries.queryRows(
            connection,
            "SELECT COALESCE(DATABASE(), ''), @@sql_mode",
            row -> {
              settings.checkSqlMode(row.getString(2));
              namespaceChecks.recordSqlMode(row.getString(2));
              return row.getString(1);
            })
        .get(0);
  }

  @Override
  public NamespaceChecks getNamespaceChecks() {
    return namespaceChecks;
  }

  @Override
  public void eraseGeneratedKeys(Connection connection) throws SQLException {
    assignGeneratedKey(connection, BigInteger.ZERO);
  }

  @Override
  public void assignGeneratedKey(Connection connection, BigInteger key) throws SQLException {
    Queries.executeSql(connection, "DO LAST_INSERT_ID(" + key + ")");
  }

  @Override
  public String getGeneratedKeyQuery() {
    return "SELECT LAST_INSERT_ID()";
  }

  @Override
  public void restoreNamespace(Connection connection, String namespace) throws SQLException {
    // The drivers track the current database, so USE alone would leave them inconsistent.
    connection.setCatalog(namespace);
    Queries.executeSql(connection, "USE " + quoteName(namespace));
  }

  @Override
  public void prepareNewConnection(Connection connection) throws SQLException {
    if (Drivers.replaysTransactions(connection)) {
      throw SqlErrors.createRefusal(
          "a connection with transactionReplay=true, whose replay can write other rows than the undo record describes");
    }
    if (!settings.isMariadb() && Drivers.padsCharacters(connection)) {
      throw SqlErrors.createRefusal(
          "a connection with padCharsWithSpace=true, which changes the values of MySQL's catalog");
    }
    // Connector/J implements maxRows with this variable, and an explicit LIMIT overrides it.
    String limit = Queries.queryString(connection, "SELECT @@sql_select_limit LIMIT 1");
    try (Statement statement = connection.createStatement()) {
      if (statement.getMaxRows() > 0 || new BigInteger(limit).bitLength() < Integer.SIZE) {
        throw SqlErrors.createRefusal(
            "a connection with sql_select_limit "
                + limit
                + " and maxRows "
                + statement.getMaxRows()
                + ", which would truncate row images; use Statement.setMaxRows");
      }
    }
  }

  @Override
  public Optional<TableMetadata> loadTable(Connection connection, TableName table)
      throws SQLException {
    return catalog.loadTable(connection, table);
  }

  @Override
  public StoredCode getStoredCode() {
    return storedCode;
  }

  @Override
  public DefinitionProbes getDefinitionProbes() {
    return probes;
  }

  /** MySQL keeps its catalog in InnoDB tables. */
  @Override
  public boolean hidesNewDefinitions(Connection connection, @Nullable Integer isolationLevel) {
    return !settings.isMariadb()
        && (isolationLevel == null || isolationLevel > Connection.TRANSACTION_READ_COMMITTED);
  }

  @Override
  public ConstraintControl getConstraintControl() {
    return ConstraintControl.MYSQL;
  }

  /** Locks every joined table: any other would be read from the snapshot, unlike in the write. */
  @Override
  public String getLockingClause(@Nullable String tableReference) {
    return " FOR UPDATE";
  }

  /** An upsert counts an updated row twice, so its RETURNING rows do not give the update count. */
  @Override
  public boolean supportsReturning(WriteKind kind) {
    return settings.isMariadb() && (kind == WriteKind.INSERT || kind == WriteKind.DELETE);
  }

  @Override
  public boolean countsUnchangedRows(Connection connection) throws SQLException {
    return Drivers.countsUnchangedRows(connection);
  }

  @Override
  public boolean locksSubqueriesOfWrites() {
    return true;
  }

  /** A wildcard in the value only widens the range. */
  @Override
  public @Nullable SqlTemplate findIndexFilter(String expression) {
    Matcher prefix = INDEX_PREFIX.matcher(expression);
    return prefix.matches()
        ? new SqlTemplate(
            prefix.replaceFirst(
                "$1 LIKE CONCAT(REPLACE(RTRIM(LEFT({}, $2)), '!', '!!'), '%') ESCAPE '!'"))
        : null;
  }

  /** MySQL shows a literal without quotes, and escapes an expression once more than SQL needs. */
  @Override
  public Map<String, String> readDefaults(Connection connection, TableName table)
      throws SQLException {
    String sql =
        "SELECT column_name, column_default, extra LIKE '%DEFAULT_GENERATED%' FROM information_schema.columns"
            + MysqlCatalog.TABLE_FILTER
            + " AND column_default IS NOT NULL";
    Queries.RowMapper<Map.Entry<String, String>> mapper =
        row -> {
          String text = row.getString(2);
          if (!settings.isMariadb()) {
            text =
                row.getBoolean(3) ? text.replaceAll("\\\\(.)", "$1") : settings.quoteString(text);
          }
          return Map.entry(row.getString(1), text);
        };
    return InformationSchema.queryRows(connection, sql, mapper, table.schema(), table.name())
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  @Override
  public String getGeneratedKeyLabel(Column column) {
    return settings.usesMariadbDriver() ? "insert_id" : "GENERATED_KEY";
  }

  @Override
  public boolean hasDiagnosticsArea() {
    return true;
  }

  @Override
  public boolean sendsInsertBatchInBulk(Connection connection) throws SQLException {
    // This driver's URL lists every option that does not have its default value.
    String url = connection.getMetaData().getURL();
    return settings.isMariadb()
        && settings.usesMariadbDriver()
        && (!url.contains("useBulkStmtsForInserts=false") || url.contains("useBulkStmts=true"));
  }

  @Override
  public boolean setsFoundRowsInUpdate() {
    return !settings.isMariadb();
  }

  @Override
  public boolean limitsSortedRowSize() {
    return !settings.isMariadb();
  }

  @Override
  public boolean canProcedureCommitCaller() {
    return true;
  }

  @Override
  public boolean acceptsScripts(Connection connection) throws SQLException {
    if (!acceptsScripts && findError(connection, "DO 0; DO 0") == null) {
      acceptsScripts = true;
    }
    return acceptsScripts;
  }

  @Override
  public @Nullable SQLException findParseError(Connection connection, String sql)
      throws SQLException {
    SQLException error =
        findError(connection, "PREPARE quorate_statement FROM " + settings.quoteString(sql));
    return error != null && MysqlErrors.isParseError(error) ? error : null;
  }

  private @Nullable SQLException findError(Connection connection, String sql) throws SQLException {
    try {
      Queries.executeSql(connection, sql);
      return null;
    } catch (SQLException failure) {
      FailureKind kind = classifyFailure(failure);
      if (kind == FailureKind.CONNECTION || kind == FailureKind.TRANSACTION_ROLLBACK) {
        throw failure;
      }
      return failure;
    }
  }

  @Override
  public String formatSingleRowDelete(String tableSql, String predicateSql) {
    return "DELETE FROM %s WHERE %s LIMIT 1".formatted(tableSql, predicateSql);
  }

  @Override
  public Assertion getAssertion() {
    return Assertion.create("%s + IF({}, 0, 1)", Long.toUnsignedString(-1));
  }

  @Override
  public int getMaxParameterCount() {
    return MAX_PARAMETER_COUNT;
  }

  /** A driver that prepares on the client escapes a byte as up to two. */
  @Override
  public long getMaxUndoPayloadBytes() {
    return (settings.maxPacketBytes() - STATEMENT_OVERHEAD_BYTES) / 2;
  }

  @Override
  public boolean locksParentRowsInDdl() {
    return !settings.isMariadb();
  }

  /** SETVAL never lowers a sequence, and any session that may call NEXTVAL may call it. */
  @Override
  public void advanceUndoSequence(Connection connection) throws SQLException {
    if (!settings.isMariadb()) {
      return;
    }
    try {
      // As a subquery of DO, this would lock the records.
      String maximumSql = "SELECT MAX(sequence_number) FROM " + quoteHomeObject("quorate_undo");
      pendingSequenceValue.accumulateAndGet(
          Queries.queryRows(connection, maximumSql, row -> row.getLong(1)).get(0), Math::max);
      completeSequenceAdvance(connection);
    } catch (SQLException failure) {
      if (!MysqlErrors.isDenial(failure) && failure.getErrorCode() != MysqlErrors.NO_SUCH_TABLE) {
        throw failure;
      }
    }
  }

  @Override
  public boolean isSequenceAdvancePending() {
    return pendingSequenceValue.get() > 0;
  }

  @Override
  public void completeSequenceAdvance(Connection connection) throws SQLException {
    long value = pendingSequenceValue.get();
    if (value > 0) {
      Queries.executeSql(
          connection, "DO SETVAL(" + quoteHomeObject("quorate_undo_sequence") + ", " + value + ")");
      pendingSequenceValue.compareAndSet(value, 0);
    }
  }

  @Override
  public CommitSql getCommitSql() {
    return commitSql;
  }

  @Override
  public boolean canWriteWithUndo() {
    return settings.isMariadb();
  }

  @Override
  public @Nullable String getTransactionMarkerVariable() {
    return settings.keepsServerSession() ? null : "@quorate_transaction";
  }

  /** Connector/J commits again if it has begun the transaction, which is harmless. */
  @Override
  public boolean canCommitWithUndo() {
    return true;
  }

  @Override
  public String getInsertBarrierSql() {
    return "INSERT INTO "
        + quoteHomeObject("quorate_undo")
        + " (transaction_id, branch_id, sequence_number) VALUES (?, ?, -1)"
        + " ON DUPLICATE KEY UPDATE branch_id = branch_id";
  }

  @Override
  public boolean isDeadlock(SQLException failure) {
    return failure.getErrorCode() == 1213; // ER_LOCK_DEADLOCK
  }

  @Override
  public SQLException createNowaitFailure(String message) {
    // ER_LOCK_WAIT_TIMEOUT and ER_LOCK_NOWAIT
    return new SQLException(message, "HY000", settings.isMariadb() ? 1205 : 3572);
  }

  @Override
  public SQLTimeoutException createQueryTimeout(String message, @Nullable Throwable cause) {
    return new SQLTimeoutException(message, "70100", cause);
  }

  @Override
  public boolean wasRollbackIncomplete(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet warnings = statement.executeQuery("SHOW WARNINGS")) {
      return warnings.next() && warnings.getInt("Code") == 1196; // ER_WARNING_NOT_COMPLETE_ROLLBACK
    }
  }

  @Override
  public boolean locksBeyondSnapshot() {
    return true;
  }

  @Override
  public boolean canReadUncommitted() {
    return true;
  }

  /**
   * UTC has no repeated hour, so a TIMESTAMP is restored exactly. The SQL mode accepts every value
   * that a column can already hold, such as a zero key or date, and never truncates one.
   */
  @Override
  public SessionReset configurePhaseTwoSession(Connection connection, Duration lockTimeout)
      throws SQLException {
    int previousIsolation = connection.getTransactionIsolation();
    String resetSql =
        formatSessionSql(
            readVariable(connection, "time_zone"),
            readVariable(connection, "sql_mode"),
            readVariable(connection, "innodb_lock_wait_timeout"),
            readVariable(connection, "lock_wait_timeout"));
    String timeoutS = Long.toString(roundUpToSeconds(lockTimeout));
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    Queries.executeSql(
        connection, formatSessionSql("+00:00", getUndoSqlMode(), timeoutS, timeoutS));
    return () -> {
      Queries.executeSql(connection, resetSql);
      connection.setTransactionIsolation(previousIsolation);
    };
  }

  @Override
  public SessionReset configureUndoTrial(Connection connection) throws SQLException {
    String format = "SET time_zone = '%s', sql_mode = '%s', foreign_key_checks = %s";
    String resetSql =
        Queries.queryRows(
                connection,
                "SELECT @@time_zone, @@sql_mode, @@foreign_key_checks",
                row -> format.formatted(row.getString(1), row.getString(2), row.getInt(3)))
            .get(0);
    Queries.executeSql(connection, format.formatted("+00:00", getUndoSqlMode(), 1));
    return () -> Queries.executeSql(connection, resetSql);
  }

  @Override
  public @Nullable String getWriteTimeZone() {
    return settings.timeZone().equals("+00:00") ? null : settings.timeZone();
  }

  @Override
  public boolean canSetSessionTime() {
    return true;
  }

  @Override
  public String formatStalledBlockerQuery(Connection connection, Duration timeout)
      throws SQLException {
    return """
        SELECT DISTINCT CONCAT('KILL ', p.id) FROM (%s) AS w
        JOIN information_schema.innodb_trx waiter ON waiter.trx_id = waiter_id
        JOIN information_schema.innodb_trx blocker ON blocker.trx_id = blocker_id
        JOIN information_schema.processlist p ON p.id = blocker.trx_mysql_thread_id
        WHERE waiter.trx_mysql_thread_id = %s AND p.user = SUBSTRING_INDEX(USER(), '@', 1)
          AND p.command = 'Sleep' AND p.time > %s
        """
        .formatted(
            settings.isMariadb()
                ? "SELECT requesting_trx_id AS waiter_id, blocking_trx_id AS blocker_id FROM information_schema.innodb_lock_waits"
                : "SELECT requesting_engine_transaction_id AS waiter_id, blocking_engine_transaction_id AS blocker_id FROM performance_schema.data_lock_waits",
            Queries.queryString(connection, "SELECT CONNECTION_ID()"),
            timeout.toSeconds());
  }

  private String getUndoSqlMode() {
    return "STRICT_ALL_TABLES,ALLOW_INVALID_DATES,NO_AUTO_VALUE_ON_ZERO"
        + (syntax.hasFeature(Feature.BACKSLASH_ESCAPES) ? "" : ",NO_BACKSLASH_ESCAPES");
  }

  private static String formatSessionSql(
      String timeZone, String sqlMode, String rowLockTimeoutS, String metadataLockTimeoutS) {
    return ("SET time_zone = '%s', sql_mode = '%s', innodb_lock_wait_timeout = %s,"
            + " lock_wait_timeout = %s")
        .formatted(timeZone, sqlMode, rowLockTimeoutS, metadataLockTimeoutS);
  }

  static long roundUpToSeconds(Duration duration) {
    return duration.plusSeconds(1).minusNanos(1).toSeconds();
  }

  private String quoteHomeObject(String name) {
    return quoteTableName(new TableName(settings.homeSchema(), name));
  }
}
