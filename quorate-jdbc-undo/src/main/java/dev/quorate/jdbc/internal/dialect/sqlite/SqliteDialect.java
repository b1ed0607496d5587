package dev.quorate.jdbc.internal.dialect.sqlite;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.jdbc.internal.core.CoreSession;
import dev.quorate.jdbc.internal.dialect.Assertion;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.CommitSql;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.SchemaVersion;
import dev.quorate.jdbc.internal.dialect.SingleWriter;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.dialect.SqlSyntax.Feature;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.SqliteCoreDialect;
import dev.quorate.jdbc.internal.product.TableName;
import java.math.BigInteger;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** SQLite has one writer at a time, so a write transaction needs no row locks. */
final class SqliteDialect extends SqliteCoreDialect implements Dialect {
  private static final Pattern LOCKING_CLAUSE = Pattern.compile("(?i)\\bFOR\\s+(UPDATE|SHARE)\\b");

  static final SqlSyntax SYNTAX =
      SqlSyntax.of(
          Feature.BACKTICK_IDENTIFIERS,
          Feature.BRACKET_IDENTIFIERS,
          Feature.NAMED_PARAMETERS,
          Feature.TABLE_AFTER_IN);

  private static final int MAX_PARAMETER_COUNT = 250_000;

  /** The default limit of a row, less the other columns. */
  private static final long MAX_PAYLOAD_BYTES = 999_999_000;

  /** By canonical file name, for as long as a data source uses the file. */
  private static final Cache<String, Semaphore> WRITER_PERMITS =
      Caffeine.newBuilder().executor(Runnable::run).weakValues().build();

  private final CommitSql commitSql = new SqliteCommitSql();
  private final Optional<SingleWriter> singleWriter;

  SqliteDialect(Connection connection) throws SQLException {
    super(connection);
    String file =
        Queries.queryString(
            connection, "SELECT file FROM pragma_database_list WHERE name = 'main'");
    singleWriter =
        Optional.of(
            new SingleWriter(
                WRITER_PERMITS.get(file, absent -> new Semaphore(1)),
                "BEGIN IMMEDIATE",
                "UPDATE main.quorate_resource SET term = term WHERE 0"));
  }

  @Override
  public SqlSyntax getSyntax() {
    return SYNTAX;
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
    assignGeneratedKey(connection, BigInteger.ZERO);
  }

  @Override
  public void assignGeneratedKey(Connection connection, BigInteger key) throws SQLException {
    Queries.executeSql(
        connection, "CREATE TEMP TABLE IF NOT EXISTS quorate_rowid (id INTEGER PRIMARY KEY)");
    Queries.executeSql(connection, "DELETE FROM temp.quorate_rowid");
    Queries.executeSql(connection, "INSERT INTO temp.quorate_rowid VALUES (" + key + ")");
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
  public Optional<TableMetadata> loadTable(Connection connection, TableName table)
      throws SQLException {
    return SqliteCatalog.loadTable(connection, table);
  }

  @Override
  public boolean hasSchemaVersion() {
    return true;
  }

  @Override
  public SchemaVersion readSchemaVersion(CoreSession session, SchemaVersion previous)
      throws SQLException {
    return SqliteSchemaVersion.readVersion(session, previous);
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
  public CommitSql getCommitSql() {
    return commitSql;
  }

  @Override
  public String getInsertBarrierSql() {
    return "INSERT INTO main.quorate_undo (transaction_id, branch_id, sequence_number)"
        + " VALUES (?, ?, 0) ON CONFLICT DO NOTHING";
  }

  @Override
  public Optional<SingleWriter> getSingleWriter() {
    return singleWriter;
  }

  @Override
  public boolean needsStatementCache() {
    return true;
  }
}
