package dev.quorate.jdbc.internal.dialect.postgresql;

import dev.quorate.jdbc.internal.dialect.Assertion;
import dev.quorate.jdbc.internal.dialect.CommitSql;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.NamespaceChecks;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.SqlSyntax.Feature;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.product.FailureKind;
import dev.quorate.jdbc.internal.product.PostgresqlCoreDialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The SQL fragments and session settings of PostgreSQL. */
final class PostgresqlDialect extends PostgresqlCoreDialect implements Dialect {
  private static final int MAX_PARAMETER_COUNT = 65_535;

  /** The server sends a value as hexadecimal text, in a message of at most 1 GiB. */
  private static final long MAX_UNDO_PAYLOAD_BYTES = 256L << 20;

  /** A syntax error, and an undefined schema, table or column. */
  private static final Set<String> PARSE_ERROR_STATES = Set.of("42601", "3F000", "42P01", "42703");

  private static final char NAMESPACE_SEPARATOR = PostgresqlNamespaceChecks.SEPARATOR;

  private final String undoTable;
  private final boolean hasAutosave;
  private final boolean mayLockRecords;
  private final SqlSyntax syntax;
  private final PostgresqlCatalog catalog;
  private final NamespaceChecks namespaceChecks = new PostgresqlNamespaceChecks();
  private final CommitSql commitSql;
  private final PostgresqlStoredCode storedCode;
  private final SchemaEpoch epoch;

  PostgresqlDialect(
      String homeSchema,
      boolean hasBackslashEscapes,
      boolean hasAutosave,
      boolean mayLockRecords,
      boolean plansEachStatement) {
    super(homeSchema);
    commitSql = new PostgresqlCommitSql(this, plansEachStatement);
    epoch = new SchemaEpoch(plansEachStatement);
    storedCode = new PostgresqlStoredCode(this, epoch);
    this.mayLockRecords = mayLockRecords;
    this.hasAutosave = hasAutosave;
    undoTable = quoteTable(new TableName(homeSchema, "quorate_undo"));
    Set<Feature> features =
        EnumSet.of(
            Feature.ESCAPE_STRINGS,
            Feature.DOLLAR_QUOTES,
            Feature.NESTED_COMMENTS,
            Feature.ESCAPED_QUESTION_MARKS);
    if (hasBackslashEscapes) {
      features.add(Feature.BACKSLASH_ESCAPES);
    }
    syntax = new SqlSyntax(features);
    catalog =
        new PostgresqlCatalog(
            storedCode,
            new PostgresqlCodecs(quoteTable(new TableName(homeSchema, "quorate_format_value"))),
            quoteTable(new TableName(homeSchema, "quorate_check_table")));
  }

  @Override
  public SqlSyntax getSyntax() {
    return syntax;
  }

  /** The role is a part of it, because it is what {@code $user} in the search path means. */
  @Override
  public String readNamespace(Connection connection) throws SQLException {
    return Queries.queryRows(
            connection,
            "SELECT current_setting('role'), current_setting('search_path')",
            row -> row.getString(1) + NAMESPACE_SEPARATOR + row.getString(2))
        .get(0);
  }

  @Override
  public NamespaceChecks getNamespaceChecks() {
    return namespaceChecks;
  }

  @Override
  public void eraseGeneratedKeys(Connection connection) throws SQLException {
    Queries.executeSql(connection, "DISCARD SEQUENCES");
  }

  @Override
  public boolean hasTransactionalSettings() {
    return true;
  }

  @Override
  public void restoreNamespace(Connection connection, String namespace) throws SQLException {
    int separatorIndex = namespace.indexOf(NAMESPACE_SEPARATOR);
    writeSetting(connection, "role", namespace.substring(0, separatorIndex));
    writeSetting(connection, "search_path", namespace.substring(separatorIndex + 1));
  }

  /** With prepareThreshold=-1, pgJDBC mixes up the result formats of a script's statements. */
  @Override
  public void prepareNewConnection(Connection connection) throws SQLException {
    Connection driver = connection.unwrap(Connection.class);
    Class<?> type = driver.getClass();
    try {
      if (type.getName().equals("org.postgresql.jdbc.PgConnection")
          && (int) type.getMethod("getPrepareThreshold").invoke(driver) < 0) {
        type.getMethod("setPrepareThreshold", int.class).invoke(driver, 1);
        type.getMethod("setForceBinary", boolean.class).invoke(driver, false);
      }
    } catch (ReflectiveOperationException failure) {
      throw new SQLException("Replacing a negative prepareThreshold by 1 failed", failure);
    }
  }

  @Override
  public Optional<TableMetadata> loadTable(Connection connection, TableName table)
      throws SQLException {
    return catalog.loadTable(connection, table);
  }

  /** The definitions contain the epoch. */
  @Override
  public @Nullable String readCatalogFingerprint(Connection connection) throws SQLException {
    String currentEpoch = epoch.readEpoch(connection);
    String fingerprint = CatalogFingerprint.readFingerprint(connection);
    return fingerprint == null ? null : fingerprint + " " + currentEpoch;
  }

  @Override
  public StoredCode getStoredCode() {
    return storedCode;
  }

  @Override
  public boolean hidesNewDefinitions(Connection connection, @Nullable Integer isolationLevel)
      throws SQLException {
    int level = isolationLevel != null ? isolationLevel : connection.getTransactionIsolation();
    return level > Connection.TRANSACTION_READ_COMMITTED;
  }

  @Override
  public ConstraintControl getConstraintControl() {
    return ConstraintControl.POSTGRESQL;
  }

  /**
   * FOR UPDATE would also wait for the foreign-key checks of child rows, which an update does not.
   */
  @Override
  public String getLockingClause(@Nullable String tableReference) {
    return " FOR NO KEY UPDATE" + (tableReference == null ? "" : " OF " + tableReference);
  }

  @Override
  public String getParentLockingClause() {
    return " FOR UPDATE";
  }

  @Override
  public boolean supportsReturning(WriteKind kind) {
    return true;
  }

  @Override
  public boolean returnsAllColumnsAsGeneratedKeys() {
    return true;
  }

  @Override
  public String getIdentityOverrideClause() {
    return " OVERRIDING SYSTEM VALUE";
  }

  /** A plain list of tuples becomes nested ORs, which overflow the server's stack. */
  @Override
  public String formatTuplePredicate(
      List<String> columns, List<String> placeholders, int tupleCount) {
    if (columns.size() == 1 || tupleCount == 1) {
      return Dialect.super.formatTuplePredicate(columns, placeholders, tupleCount);
    }
    String tuple = "(" + String.join(", ", placeholders) + ")";
    return "(%s) IN (VALUES %s)"
        .formatted(
            String.join(", ", columns), String.join(", ", Collections.nCopies(tupleCount, tuple)));
  }

  @Override
  public boolean canUpsertRowTwice() {
    return false;
  }

  @Override
  public boolean acceptsScripts(Connection connection) {
    return true;
  }

  @Override
  public boolean queriesCatalogForMetadata() {
    return true;
  }

  @Override
  public boolean ignoresReadOnlyFlag(Connection connection) throws SQLException {
    return connection.isReadOnly()
        && Queries.queryString(connection, "SHOW transaction_read_only").equals("off");
  }

  @Override
  public boolean runsScriptAtomically() {
    return true;
  }

  @Override
  public @Nullable SQLException findParseError(Connection connection, String sql)
      throws SQLException {
    // Parsing a literal can call the function of a domain's constraint, which may write.
    boolean isAutoCommit = connection.getAutoCommit();
    connection.setAutoCommit(false);
    Savepoint savepoint = connection.setSavepoint();
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.getParameterMetaData();
      return null;
    } catch (SQLException failure) {

      return PARSE_ERROR_STATES.contains(String.valueOf(failure.getSQLState())) ? failure : null;
    } finally {
      if (!isAutoCommit) {
        connection.rollback(savepoint);
      } else {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
  }

  @Override
  public String formatSingleRowDelete(String tableSql, String predicateSql) {
    return "DELETE FROM %1$s WHERE (tableoid, ctid) = (SELECT tableoid, ctid FROM %1$s WHERE %2$s LIMIT 1)"
        .formatted(tableSql, predicateSql);
  }

  @Override
  public Assertion getAssertion() {
    return Assertion.create(
        "CAST(CASE WHEN {} THEN 'true' ELSE '%s' END AS boolean)", "quorate_assertion_failed");
  }

  @Override
  public int getMaxParameterCount() {
    return MAX_PARAMETER_COUNT;
  }

  @Override
  public long getMaxUndoPayloadBytes() {
    return MAX_UNDO_PAYLOAD_BYTES;
  }

  @Override
  public CommitSql getCommitSql() {
    return commitSql;
  }

  /** With {@code autosave}, the driver would release its savepoint after the commit. */
  @Override
  public boolean canCommitWithUndo() {
    return !hasAutosave;
  }

  @Override
  public boolean canLockRecordWithCommit() {
    return mayLockRecords;
  }

  @Override
  public String getInsertBarrierSql() {
    return "INSERT INTO "
        + undoTable
        + " (transaction_id, branch_id, sequence_number) VALUES (?, ?, 0) ON CONFLICT DO NOTHING";
  }

  @Override
  public boolean isDeadlock(SQLException failure) {
    return "40P01".equals(failure.getSQLState()); // deadlock_detected
  }

  @Override
  public String getLocalIdleTimeoutSql() {
    return "SET LOCAL idle_in_transaction_session_timeout = ";
  }

  /**
   * Behind a pooler, each transaction may run in another session. Three of the settings determine
   * how the text of an image value is parsed.
   */
  @Override
  public List<String> listPhaseTwoBeginStatements(Duration lockTimeout) {
    return List.of(
        "BEGIN ISOLATION LEVEL READ COMMITTED",
        """
        SELECT pg_catalog.set_config('lock_timeout', '%s', true),
          pg_catalog.set_config('lc_monetary', 'C', true),
          pg_catalog.set_config('array_nulls', 'on', true),
          pg_catalog.set_config('xmloption', 'content', true), %s\
        """
            .formatted(lockTimeout.toMillis(), formatDurableValue("0")));
  }

  @Override
  public String formatStalledBlockerQuery(Connection connection, Duration timeout)
      throws SQLException {
    return """
        SELECT concat('SELECT pg_terminate_backend(', pid, ')') FROM pg_stat_activity
        WHERE pid = ANY (pg_blocking_pids(%s)) AND usename = session_user AND wait_event = 'ClientRead'
          AND state_change < clock_timestamp() - interval '%s ms'
        """
        .formatted(Queries.queryString(connection, "SELECT pg_backend_pid()"), timeout.toMillis());
  }

  @Override
  public FailureKind classifyFailure(SQLException failure) {
    return SchemaEpoch.isMissing(failure) ? FailureKind.SCHEMA : super.classifyFailure(failure);
  }

  private static void writeSetting(Connection connection, String name, String value)
      throws SQLException {
    Queries.queryString(connection, "SELECT set_config(?, ?, false)", name, value);
  }
}
