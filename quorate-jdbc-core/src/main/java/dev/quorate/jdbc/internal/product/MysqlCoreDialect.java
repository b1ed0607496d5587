package dev.quorate.jdbc.internal.product;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** MySQL and MariaDB. */
public class MysqlCoreDialect implements CoreDialect {
  private final String homeSchema;
  private final boolean hasCaseSensitiveTableNames;
  private final boolean rollsBackOnLockTimeout;

  protected MysqlCoreDialect(
      String homeSchema, boolean hasCaseSensitiveTableNames, boolean rollsBackOnLockTimeout) {
    this.homeSchema = homeSchema;
    this.hasCaseSensitiveTableNames = hasCaseSensitiveTableNames;
    this.rollsBackOnLockTimeout = rollsBackOnLockTimeout;
  }

  static MysqlCoreDialect readDialect(ServerProduct product, Connection connection)
      throws SQLException {
    product.checkVersion(Queries.queryString(connection, "SELECT VERSION()"));
    return new MysqlCoreDialect(
        readHomeSchema(connection),
        readVariable(connection, "lower_case_table_names").equals("0"),
        readVariable(connection, "innodb_rollback_on_timeout + 0").equals("1"));
  }

  /** Returns the connection's default database, and fails if it has none. */
  public static String readHomeSchema(Connection connection) throws SQLException {
    String schema = readCurrentSchema(connection);
    if (schema.isEmpty()) {
      throw new SQLException(
          "The connection has no default database; name one in its URL", "3D000");
    }
    return schema;
  }

  protected static String readCurrentSchema(Connection connection) throws SQLException {
    return Queries.queryString(connection, "SELECT COALESCE(DATABASE(), '')");
  }

  public static boolean isSameTable(TableName first, TableName second, boolean isCaseSensitive) {
    return isCaseSensitive
        ? first.equals(second)
        : first.schema().equalsIgnoreCase(second.schema())
            && first.name().equalsIgnoreCase(second.name());
  }

  @Override
  public Optional<TableName> resolveTable(
      Connection connection, @Nullable Identifier schema, Identifier name) throws SQLException {
    TableName spelling =
        new TableName(schema == null ? readCurrentSchema(connection) : schema.text(), name.text());
    return InformationSchema.queryTable(
            connection,
            "SELECT table_schema, table_name FROM information_schema.tables WHERE table_schema = ? AND table_name = ?",
            row -> new TableName(row.getString(1), row.getString(2)),
            spelling)
        .stream()
        .filter(table -> isSameTable(table, spelling, hasCaseSensitiveTableNames))
        .findFirst();
  }

  public static String quoteName(String catalogName) {
    return '`' + catalogName.replace("`", "``") + '`';
  }

  public static String quoteTableName(TableName table) {
    return quoteName(table.schema()) + "." + quoteName(table.name());
  }

  @Override
  public String quoteIdentifier(String catalogName) {
    return quoteName(catalogName);
  }

  @Override
  public String getSharedLockingClause() {
    return " LOCK IN SHARE MODE";
  }

  @Override
  public String getHomeSchema() {
    return homeSchema;
  }

  @Override
  public FailureKind classifyFailure(SQLException failure) {
    FailureKind kind = MysqlErrors.classifyFailure(failure);
    return kind == FailureKind.LOCK_TIMEOUT && rollsBackOnLockTimeout
        ? FailureKind.TRANSACTION_ROLLBACK
        : kind;
  }

  @Override
  public Optional<String> findDurabilityRisk(Connection connection) throws SQLException {
    String flushMode = readVariable(connection, "innodb_flush_log_at_trx_commit");
    if (flushMode.equals("0") || flushMode.equals("2")) {
      return Optional.of("innodb_flush_log_at_trx_commit is " + flushMode);
    }
    // Crash recovery rolls back a transaction that the binary log lacks.
    String binaryLogSync =
        Queries.queryString(connection, "SELECT IF(@@log_bin, @@sync_binlog, 1)");
    return binaryLogSync.equals("1")
        ? Optional.empty()
        : Optional.of("log_bin is on and sync_binlog is " + binaryLogSync);
  }

  protected static String readVariable(Connection connection, String name) throws SQLException {
    return Queries.queryString(connection, "SELECT @@" + name);
  }
}
