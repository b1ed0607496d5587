package dev.quorate.jdbc.internal.product;

import dev.quorate.client.DatabaseIdentity.Role;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.time.Instant;
import java.util.Optional;

/**
 * Identifies a MariaDB or MySQL server. MySQL shows its replicas only with the PROCESS privilege,
 * and that it is a writable replica only with REPLICATION CLIENT.
 */
record MysqlInspector(ServerProduct product) implements ServerInspector {
  private static final int SPECIFIC_ACCESS_DENIED = 1227;
  private static final int OPTION_PREVENTS_STATEMENT = 1290;
  private static final int READ_ONLY_MODE = 1836;

  /** The server computes both the time and the uptime from the start of the statement. */
  @Override
  public String describeServer(Connection connection) throws SQLException {
    return Queries.queryRows(
            connection,
            "SELECT @@hostname, @@port, UNIX_TIMESTAMP() - CAST(variable_value AS SIGNED) FROM "
                + getStatusTable()
                + " WHERE variable_name = 'Uptime'",
            row ->
                "%s:%s, started at %s"
                    .formatted(
                        row.getString(1), row.getInt(2), Instant.ofEpochSecond(row.getLong(3))))
        .get(0);
  }

  /**
   * A proxy answers the handshake, and perhaps a plain {@code CONNECTION_ID()}, with its own id.
   */
  @Override
  public boolean keepsServer(Connection connection) throws SQLException {
    return Drivers.keepsServerSession(connection)
        && Drivers.hasHandshakeId(
            connection, Queries.queryString(connection, "SELECT 0 + CONNECTION_ID()"));
  }

  @Override
  public boolean mayReconnect(Connection connection) throws SQLException {
    return !Drivers.keepsServerSession(connection);
  }

  @Override
  public Optional<String> findSettingsQuery(Connection connection) throws SQLException {
    return Drivers.keepsServerSession(connection)
        ? Optional.empty()
        : Optional.of("SELECT CONCAT_WS(' ', @@sql_mode, @@time_zone, @@lock_wait_timeout)");
  }

  @Override
  public String getTimeSql() {
    return "UNIX_TIMESTAMP() + MICROSECOND(NOW(6)) / 1e6";
  }

  @Override
  public Role readRole(Connection connection) throws SQLException {
    if (hasRow(connection, "SELECT 1 FROM DUAL WHERE CONCAT(@@read_only) NOT IN ('0', 'OFF')")) {
      return Role.READ_ONLY;
    }
    return isReplica(connection) ? Role.WRITABLE_REPLICA : Role.PRIMARY;
  }

  @Override
  public Optional<String> findFailoverRisk(Connection connection) throws SQLException {
    Optional<SemiSynchronousSettings> settings = SemiSynchronousSettings.readSettings(connection);
    if (settings.isPresent()) {
      return hasStatus(
              connection,
              "IN ('Rpl_semi_sync_master_status', 'Rpl_semi_sync_source_status') AND variable_value = 'ON'")
          ? settings.get().findFailoverRisk()
          : settings
              .get()
              .findFailoverRisk()
              .or(
                  () ->
                      Optional.of(
                          "semi-synchronous replication has become asynchronous, until a replica catches up"));
    }
    if (product == ServerProduct.MYSQL
        && hasRow(connection, "SELECT 1 FROM DUAL WHERE @@log_bin")
        && !hasProcessPrivilege(connection)) {
      return Optional.of(
          "log_bin is on, semi-synchronous replication is off, and the account cannot see whether there is a replica without GRANT PROCESS ON *.*");
    }
    boolean hasReplica =
        product == ServerProduct.MARIADB
            ? hasStatus(connection, "= 'Slaves_connected' AND variable_value <> '0'")
            // information_schema.processlist fails if any statement has a four-byte character.
            : Queries.queryRows(
                    connection,
                    "SHOW PROCESSLIST",
                    row -> row.getString("Command").startsWith("Binlog Dump"))
                .contains(true);
    return hasReplica
        ? Optional.of("it has a replica, and semi-synchronous replication is off")
        : Optional.empty();
  }

  @Override
  public void checkReplicationFormat(Connection connection) throws SQLException {
    if (hasRow(
        connection, "SELECT 1 FROM DUAL WHERE @@log_bin AND @@binlog_format = 'STATEMENT'")) {
      throw new SQLFeatureNotSupportedException(
          "Quorate needs binlog_format ROW or MIXED, not STATEMENT, because phase two writes at READ COMMITTED",
          "0A000");
    }
  }

  @Override
  public boolean isReadOnlyFailure(SQLException failure) {
    return failure.getErrorCode() == OPTION_PREVENTS_STATEMENT
        || failure.getErrorCode() == READ_ONLY_MODE
        || ServerInspector.super.isReadOnlyFailure(failure);
  }

  /** Without it, this table fails, whereas the process list silently omits other accounts. */
  private static boolean hasProcessPrivilege(Connection connection) throws SQLException {
    try {
      hasRow(bypassPool(connection), "SELECT 1 FROM information_schema.innodb_buffer_pool_stats");
      return true;
    } catch (SQLException failure) {
      if (failure.getErrorCode() == SPECIFIC_ACCESS_DENIED) {
        return false;
      }
      throw failure;
    }
  }

  private boolean isReplica(Connection connection) throws SQLException {
    if (product == ServerProduct.MARIADB) {
      return hasStatus(connection, "= 'Slaves_running' AND variable_value <> '0'");
    }
    try {
      return Queries.queryRows(
              bypassPool(connection),
              "SHOW REPLICA STATUS",
              row -> row.getString("Replica_SQL_Running"))
          .contains("Yes");
    } catch (SQLException failure) {
      if (failure.getErrorCode() == SPECIFIC_ACCESS_DENIED) {
        return false;
      }
      throw failure;
    }
  }

  /** For a statement that may be denied, after which Druid would close {@code connection}. */
  private static Connection bypassPool(Connection connection) throws SQLException {
    return connection.unwrap(Connection.class);
  }

  private boolean hasStatus(Connection connection, String namePredicate) throws SQLException {
    return hasRow(
        connection, "SELECT 1 FROM " + getStatusTable() + " WHERE variable_name " + namePredicate);
  }

  private String getStatusTable() {
    return product == ServerProduct.MARIADB
        ? "information_schema.global_status"
        : "performance_schema.global_status";
  }

  private static boolean hasRow(Connection connection, String sql) throws SQLException {
    return !Queries.queryStrings(connection, sql).isEmpty();
  }
}
