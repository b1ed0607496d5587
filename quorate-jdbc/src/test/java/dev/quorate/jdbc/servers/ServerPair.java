package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.servers.AccountService.executeSql;
import static dev.quorate.jdbc.servers.AccountService.queryRows;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;

import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;

/** A primary with an account, and its standby. On MariaDB and MySQL the standby is writable. */
public final class ServerPair implements AutoCloseable {
  private static final String DATABASE = "shop";

  public final DatabaseServer primary;
  public final DatabaseServer standby;
  public final String primaryUrl;
  public final String standbyUrl;

  private final Engine engine;

  /** Starts with asynchronous replication. */
  public ServerPair(Engine engine) throws Exception {
    this.engine = engine;
    primary =
        DatabaseServer.start(
            DatabaseProduct.valueOf(engine.name()),
            engine.isMysqlFamily()
                ? List.of("--log-bin=binlog", "--sync-binlog=1", "--server-id=1")
                : List.of());
    primaryUrl = primary.createDatabase(DATABASE);
    AccountService.createAccount(primaryUrl);
    standby = engine.isMysqlFamily() ? startMysqlReplica() : startPostgresqlStandby();
    standbyUrl = getUrl(standby);
    createWait().until(this::hasConnectedStandby);
  }

  public static String getUrl(DatabaseServer server) {
    return server.getJdbcUrl(DATABASE);
  }

  public void enableSynchronousReplication() throws SQLException {
    if (engine == Engine.POSTGRESQL) {
      executeSql(
          primaryUrl,
          "ALTER SYSTEM SET synchronous_standby_names = '*'",
          "SELECT pg_reload_conf()");
      waitForRow("SELECT sync_state FROM pg_stat_replication", "sync");
      return;
    }
    String source = engine.isMysql() ? "source" : "master";
    String replica = engine.isMysql() ? "replica" : "slave";
    if (engine.isMysql()) {
      executeSql(primaryUrl, "INSTALL PLUGIN rpl_semi_sync_source SONAME 'semisync_source.so'");
      executeSql(standbyUrl, "INSTALL PLUGIN rpl_semi_sync_replica SONAME 'semisync_replica.so'");
    }
    executeSql(
        primaryUrl,
        "SET GLOBAL rpl_semi_sync_" + source + "_timeout = 4294967295",
        "SET GLOBAL rpl_semi_sync_" + source + "_wait_point = AFTER_SYNC",
        "SET GLOBAL rpl_semi_sync_" + source + "_enabled = ON");
    executeSql(
        standbyUrl,
        "STOP REPLICA",
        "SET GLOBAL rpl_semi_sync_" + replica + "_enabled = ON",
        "START REPLICA");
    String status = "Rpl_semi_sync_" + source + "_clients";
    waitForRow("SHOW GLOBAL STATUS LIKE '" + status + "'", status + ",1");
  }

  /** Lets the standby apply what it has received, and makes it a primary. */
  public void promoteStandby() throws SQLException {
    if (engine == Engine.POSTGRESQL) {
      executeSql(standbyUrl, "SELECT pg_promote()");
      return;
    }
    createWait()
        .until(
            () ->
                queryRows(standbyUrl, "SHOW REPLICA STATUS")
                    .get(0)
                    .contains("has read all relay log"));
    executeSql(standbyUrl, "STOP REPLICA");
  }

  @Override
  public void close() {
    standby.close();
    primary.close();
  }

  private DatabaseServer startPostgresqlStandby() throws Exception {
    return primary.startCopy(
        List.of(
            "--primary_conninfo=host=127.0.0.1 port=%d user=quorate password=%s"
                .formatted(primary.getPort(), getPassword())),
        dataDirectory -> Files.createFile(dataDirectory.resolve("standby.signal")));
  }

  private DatabaseServer startMysqlReplica() throws Exception {
    String[] position =
        queryRows(primaryUrl, engine.isMysql() ? "SHOW BINARY LOG STATUS" : "SHOW MASTER STATUS")
            .get(0)
            .split(",", -1);
    DatabaseServer replica =
        primary.startCopy(
            List.of("--log-bin=binlog", "--sync-binlog=1", "--server-id=2"),
            dataDirectory -> Files.deleteIfExists(dataDirectory.resolve("auto.cnf")));
    String options =
        " TO @_HOST = '127.0.0.1', @_PORT = %d, @_USER = 'quorate', @_PASSWORD = '%s', @_LOG_FILE = '%s', @_LOG_POS = %s"
            .formatted(primary.getPort(), getPassword(), position[0], position[1]);
    executeSql(
        getUrl(replica),
        engine.isMysql()
            ? "CHANGE REPLICATION SOURCE"
                + options.replace("@", "SOURCE")
                + ", GET_SOURCE_PUBLIC_KEY = 1"
            : "CHANGE MASTER" + options.replace("@", "MASTER"),
        "START REPLICA");
    return replica;
  }

  private boolean hasConnectedStandby() throws SQLException {
    return !queryRows(
            primaryUrl,
            engine == Engine.POSTGRESQL
                ? "SELECT 1 FROM pg_stat_replication"
                : "SELECT 1 FROM information_schema.processlist WHERE command LIKE 'Binlog Dump%'")
        .isEmpty();
  }

  private void waitForRow(String sql, String expectedRow) {
    createWait().until(() -> queryRows(primaryUrl, sql).contains(expectedRow));
  }

  private String getPassword() {
    return primaryUrl.replaceFirst(".*password=([^&]*).*", "$1");
  }
}
