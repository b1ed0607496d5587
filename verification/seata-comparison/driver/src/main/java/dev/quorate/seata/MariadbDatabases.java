package dev.quorate.seata;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.cluster.Workspace;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DatabaseEntry;
import dev.quorate.testkit.history.RowValues;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.participant.sql.DatabaseSync;
import dev.quorate.testkit.participant.sql.SqlDatabase;
import dev.quorate.testkit.participant.sql.SqlSettings;
import dev.quorate.testkit.participant.sql.TableStatements;
import dev.quorate.testkit.workload.Table;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import javax.sql.DataSource;

/** The databases on MariaDB servers, with the settings and tables of {@code quorate bench}. */
public final class MariadbDatabases implements Databases {
  /** One database, with the statements of every table by table index. */
  public record Database(DataSource pool, List<TableStatements> tables) {}

  private static final int MAX_DATABASES_PER_SERVER = 12;

  /** Seata holds a connection while it registers a branch, so it gets all that a server allows. */
  private static final int POOL_SIZE = 40;

  private static final Duration UNDO_DELETION_TIMEOUT = Duration.ofSeconds(30);
  private static final SqlSettings SETTINGS =
      new SqlSettings(new ParticipantSettings(false, false), DatabaseSync.NORMAL);

  /** The columns and the unique key that Seata's AT mode requires. */
  private static final String CREATE_UNDO_TABLE =
      """
      CREATE TABLE undo_log (branch_id BIGINT NOT NULL, xid VARCHAR(128) NOT NULL,
        context VARCHAR(128) NOT NULL, rollback_info LONGBLOB NOT NULL, log_status INT NOT NULL,
        log_created DATETIME(6) NOT NULL, log_modified DATETIME(6) NOT NULL,
        UNIQUE KEY ux_undo_log (xid, branch_id))""";

  private final Catalog catalog;
  private final List<DatabaseServer> servers = new ArrayList<>();
  private final List<Database> databases = new ArrayList<>();

  private MariadbDatabases(Catalog catalog) {
    this.catalog = catalog;
  }

  static MariadbDatabases start(Catalog catalog, Workspace workspace, String jdbcOptions)
      throws IOException, InterruptedException {
    MariadbDatabases result = new MariadbDatabases(catalog);
    while (result.servers.size() * MAX_DATABASES_PER_SERVER < catalog.listDatabases().size()) {
      result.servers.add(workspace.addResource(DatabaseServer.start(DatabaseProduct.MARIADB)));
    }
    result.databases.addAll(
        Tasks.mapInParallel(
            catalog.listDatabases(),
            database -> result.createDatabase(database.index(), jdbcOptions)));
    return result;
  }

  public List<Database> listDatabases() {
    return List.copyOf(databases);
  }

  @Override
  public List<RowValues> readRows(Catalog.Database database) {
    List<RowValues> tables = RowValues.createAll(catalog, database);
    for (Table table : catalog.listTables(database)) {
      RowValues values = tables.get(table.index());
      for (long row = database.indexInService();
          row < table.rowCount();
          row += table.service().databaseCount()) {
        values.setValue(row, DatabaseEntry.ABSENT);
      }
      runQuery(
          databases.get(database.index()),
          "SELECT id, amount FROM `" + table.name() + "`",
          values::setValue);
    }
    return tables;
  }

  /** Seata's client deletes the undo records of commits in the background, once a second. */
  @Override
  public long countRemainingUndoRecords() {
    return Tasks.waitUntil(UNDO_DELETION_TIMEOUT, () -> countUndoRecords() == 0)
        ? 0
        : countUndoRecords();
  }

  @Override
  public long measureCpuTimeUs() {
    return servers.stream()
        .flatMap(server -> server.listProcesses().stream())
        .mapToLong(SeataCluster::measureCpuTimeUs)
        .sum();
  }

  /** A record with {@code log_status} 1 is a barrier against a late branch, and stays. */
  private long countUndoRecords() {
    List<Long> counts = new ArrayList<>();
    for (Database database : databases) {
      runQuery(
          database,
          "SELECT 0, count(*) FROM undo_log WHERE log_status = 0",
          (_, count) -> counts.add(count));
    }
    return counts.stream().mapToLong(Long::longValue).sum();
  }

  private Database createDatabase(int index, String jdbcOptions) {
    try {
      String url = servers.get(index / MAX_DATABASES_PER_SERVER).createDatabase("bench_" + index);
      SqlDatabase database = new SqlDatabase(catalog, index, url, SETTINGS);
      database.createTables();
      HikariConfig config = new HikariConfig();
      config.setJdbcUrl(url + jdbcOptions);
      config.setMaximumPoolSize(POOL_SIZE);
      // Otherwise Seata turns auto-commit off and on again for each branch: two more round trips.
      config.setAutoCommit(false);
      DataSource pool = new HikariDataSource(config);
      try (Connection connection = pool.getConnection();
          Statement statement = connection.createStatement()) {
        statement.execute(CREATE_UNDO_TABLE);
      }
      return new Database(
          pool, catalog.getWorkload().tables().stream().map(database::createStatements).toList());
    } catch (SQLException e) {
      throw new IllegalStateException("cannot create database " + index, e);
    }
  }

  private static void runQuery(Database database, String sql, RowValues.RowConsumer consumer) {
    try (Connection connection = database.pool().getConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        consumer.acceptRow(rows.getLong(1), rows.getLong(2));
      }
    } catch (SQLException e) {
      throw new IllegalStateException("cannot run " + sql, e);
    }
  }
}
