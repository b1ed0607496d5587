package dev.quorate.jdbc.internal.dialect.sqlite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.jdbc.internal.dialect.Assertion;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.CommitSql;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.FailureKind;
import dev.quorate.jdbc.internal.dialect.Identifier;
import dev.quorate.jdbc.internal.dialect.SingleWriter;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.SqlSyntax.Feature;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.TableName;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.dialect.support.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** SQLite has one writer at a time, so a write transaction needs no row locks. */
final class SqliteDialect implements Dialect {
  private static final CommitSql COMMIT_SQL = new SqliteCommitSql();

  private static final Pattern LOCKING_CLAUSE = Pattern.compile("(?i)\\bFOR\\s+(UPDATE|SHARE)\\b");

  static final String MAIN_SCHEMA = "main";
  static final SqlSyntax SYNTAX =
      SqlSyntax.of(
          Feature.BACKTICK_IDENTIFIERS,
          Feature.BRACKET_IDENTIFIERS,
          Feature.NAMED_PARAMETERS,
          Feature.TABLE_AFTER_IN);

  private static final int MAX_PARAMETER_COUNT = 250_000;

  /** The default limit of a row, less the other columns. */
  private static final long MAX_PAYLOAD_BYTES = 999_999_000;

  private static final int SYNCHRONOUS_FULL = 2;
  private static final int SQLITE_ERROR = 1;
  private static final int SQLITE_BUSY = 5;
  private static final int SQLITE_LOCKED = 6;
  private static final int SQLITE_IOERR = 10;
  private static final int SQLITE_CANTOPEN = 14;
  private static final int SQLITE_SCHEMA = 17;
  private static final int SQLITE_TOOBIG = 18;
  private static final int SQLITE_CONSTRAINT = 19;
  private static final int SQLITE_MISMATCH = 20;

  /** By canonical file name, for as long as a data source uses the file. */
  private static final Cache<String, Semaphore> WRITER_PERMITS =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  private final SingleWriter singleWriter;

  SqliteDialect(Connection connection) throws SQLException {
    int version =
        100 * connection.getMetaData().getDatabaseMajorVersion()
            + connection.getMetaData().getDatabaseMinorVersion();
    if (version < 337) {
      throw new SQLFeatureNotSupportedException("Quorate needs SQLite 3.37 or later", "0A000");
    }
    String file =
        Queries.queryString(
            connection, "SELECT file FROM pragma_database_list WHERE name = 'main'");
    singleWriter =
        new SingleWriter(
            WRITER_PERMITS.get(file, absent -> new Semaphore(1)),
            "BEGIN IMMEDIATE",
            "UPDATE main.quorate_resource SET term = term WHERE 0");
  }

  /** SQLite folds the case of ASCII letters only. */
  static String foldCase(String text) {
    char[] characters = text.toCharArray();
    for (int index = 0; index < characters.length; index++) {
      if (characters[index] >= 'A' && characters[index] <= 'Z') {
        characters[index] = Character.toLowerCase(characters[index]);
      }
    }
    return new String(characters);
  }

  @Override
  public SqlSyntax getSyntax() {
    return SYNTAX;
  }

  /** Unlike a double-quoted name, one in backticks never falls back to being a string. */
  @Override
  public String quoteIdentifier(String catalogName) {
    return "`" + catalogName.replace("`", "``") + "`";
  }

  @Override
  public String foldIdentifier(Identifier identifier) {
    return foldCase(identifier.text());
  }

  @Override
  public String readNamespace(Connection connection) {
    return MAIN_SCHEMA;
  }

  @Override
  public void eraseGeneratedKeys(Connection connection) throws SQLException {
    Queries.executeSql(
        connection, "CREATE TEMP TABLE IF NOT EXISTS quorate_rowid (id INTEGER PRIMARY KEY)");
    Queries.executeSql(connection, "REPLACE INTO temp.quorate_rowid VALUES (0)");
  }

  @Override
  public String getGeneratedKeyQuery() {
    return "SELECT last_insert_rowid()";
  }

  @Override
  public void restoreNamespace(Connection connection, String namespace) {
    // The search order of schemas is fixed.
  }

  @Override
  public Optional<TableName> resolveTable(
      Connection connection, @Nullable Identifier schema, Identifier name) throws SQLException {
    return Queries.queryRows(
            connection,
            "SELECT schema, name FROM pragma_table_list(?) WHERE ? IN ('', lower(schema))"
                + " ORDER BY schema <> 'temp', schema <> 'main'",
            row -> new TableName(row.getString(1), row.getString(2)),
            name.text(),
            schema == null ? "" : foldCase(schema.text()))
        .stream()
        .findFirst();
  }

  @Override
  public Optional<TableMetadata> loadTable(Connection connection, TableName table)
      throws SQLException {
    return SqliteCatalog.loadTable(connection, table);
  }

  /** Each connection has its own temporary objects, and decides whether foreign keys apply. */
  @Override
  public Optional<String> getSchemaVersionSql() {
    return Optional.of(
        """
        SELECT schema_version || ' ' || foreign_keys
          || (SELECT coalesce(group_concat(sql), '') FROM temp.sqlite_schema)
        FROM pragma_schema_version, pragma_foreign_keys
        """);
  }

  @Override
  public String getLockingClause(@Nullable String tableReference) {
    return "";
  }

  @Override
  public ConstraintControl getConstraintControl() {
    return ConstraintControl.SQLITE;
  }

  @Override
  public String getSharedLockingClause() {
    return "";
  }

  @Override
  public boolean supportsReturning(WriteKind kind) {
    return true;
  }

  @Override
  public String getGeneratedKeyLabel(Column column) {
    return "last_insert_rowid()";
  }

  /** SQLite searches an index for row values only if they come from a subquery. */
  @Override
  public String formatTuplePredicate(
      List<String> columns, List<String> placeholders, int tupleCount) {
    if (columns.size() == 1) {
      return Dialect.super.formatTuplePredicate(columns, placeholders, tupleCount);
    }
    String tuple = "(" + String.join(", ", placeholders) + ")";
    return String.format(
        "(%s) IN (SELECT * FROM (VALUES %s))",
        String.join(", ", columns), tuple + (", " + tuple).repeat(tupleCount - 1));
  }

  @Override
  public @Nullable SQLException findParseError(Connection connection, String sql) {
    if (LOCKING_CLAUSE.matcher(sql).find()) {
      return null; // SQLite rejects the clause, which the wrapper removes.
    }
    try {
      connection.prepareStatement("EXPLAIN " + sql).close();
      return null;
    } catch (SQLException failure) {
      return String.valueOf(failure.getMessage()).contains("cannot modify") ? null : failure;
    }
  }

  @Override
  public String formatSingleRowDelete(String tableSql, String predicateSql) {
    return "DELETE FROM %1$s WHERE _rowid_ = (SELECT _rowid_ FROM %1$s WHERE %2$s LIMIT 1)"
        .formatted(tableSql, predicateSql);
  }

  @Override
  public Assertion getAssertion() {
    return Assertion.create(
        "json_extract('1', CASE WHEN {} THEN '$' ELSE '%s' END)", "quorate_assertion_failed");
  }

  @Override
  public int getMaxParameterCount() {
    return MAX_PARAMETER_COUNT;
  }

  @Override
  public long getMaxUndoPayloadBytes() {
    return MAX_PAYLOAD_BYTES;
  }

  @Override
  public String getHomeSchema() {
    return MAIN_SCHEMA;
  }

  @Override
  public CommitSql getCommitSql() {
    return COMMIT_SQL;
  }

  @Override
  public String getInsertBarrierSql() {
    return "INSERT INTO main.quorate_undo (transaction_id, branch_id, sequence_number)"
        + " VALUES (?, ?, 0) ON CONFLICT DO NOTHING";
  }

  /** The driver is not a compile-time dependency, so extended codes are read from the message. */
  @Override
  public FailureKind classifyFailure(SQLException failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (failure.getErrorCode()) {
      case 0 ->
          message.contains("connection closed")
                  || String.valueOf(failure.getSQLState()).startsWith("08")
              ? FailureKind.CONNECTION
              : FailureKind.STATEMENT;
      case SQLITE_ERROR ->
          message.contains("no such ") || message.contains("has no column")
              ? FailureKind.SCHEMA
              : FailureKind.STATEMENT;
      case SQLITE_SCHEMA -> FailureKind.SCHEMA;
      case SQLITE_BUSY, SQLITE_LOCKED -> FailureKind.LOCK_TIMEOUT;
      case SQLITE_IOERR, SQLITE_CANTOPEN -> FailureKind.CONNECTION;
      case SQLITE_TOOBIG, SQLITE_MISMATCH -> FailureKind.CONSTRAINT;
      case SQLITE_CONSTRAINT -> classifyConstraint(message);
      // A full disk, an interrupt or a lack of memory may roll back the whole transaction.
      default -> FailureKind.TRANSACTION_ROLLBACK;
    };
  }

  @Override
  public Optional<String> findDurabilityRisk(Connection connection) throws SQLException {
    String journalMode = Queries.queryString(connection, "PRAGMA main.journal_mode");
    if (journalMode.equals("off") || journalMode.equals("memory")) {
      return Optional.of("journal_mode is " + journalMode);
    }
    int level = Integer.parseInt(Queries.queryString(connection, "PRAGMA main.synchronous"));
    return level < SYNCHRONOUS_FULL ? Optional.of("synchronous is below FULL") : Optional.empty();
  }

  @Override
  public Optional<SingleWriter> getSingleWriter() {
    return Optional.of(singleWriter);
  }

  @Override
  public boolean needsStatementCache() {
    return true;
  }

  private static FailureKind classifyConstraint(String message) {
    if (message.startsWith("[SQLITE_CONSTRAINT_TRIGGER]") && !message.contains("(FOREIGN KEY")) {
      // RAISE(FAIL) keeps a part of the statement, and RAISE(ROLLBACK) ends the transaction.
      return FailureKind.TRANSACTION_ROLLBACK;
    }
    return message.startsWith("[SQLITE_CONSTRAINT_PRIMARYKEY]")
            || message.startsWith("[SQLITE_CONSTRAINT_UNIQUE]")
        ? FailureKind.DUPLICATE_KEY
        : FailureKind.CONSTRAINT;
  }
}
