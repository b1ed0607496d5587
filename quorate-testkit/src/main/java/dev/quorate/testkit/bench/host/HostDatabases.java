package dev.quorate.testkit.bench.host;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import dev.quorate.testkit.bench.worker.ParticipantKind;
import dev.quorate.testkit.cluster.ProcessException;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.fault.Liveness;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.participant.sql.SqlDatabase;
import dev.quorate.testkit.workload.FaultTarget;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The SQL databases of one machine: SQLite files, or databases on temporary servers. */
final class HostDatabases {
  /** Keeps the pools of a server's databases within its connection limit. */
  private static final int MAX_DATABASES_PER_SERVER = 12;

  private final HostContext context;
  private final Map<Integer, String> jdbcUrls = new ConcurrentHashMap<>();
  private final Map<Integer, DatabaseServer> serversByDatabase = new ConcurrentHashMap<>();
  private final Map<Integer, Liveness> livenessByDatabase = new ConcurrentHashMap<>();

  HostDatabases(HostContext context) {
    this.context = context;
  }

  void createDatabases() {
    List<Catalog.Database> databases =
        context.plan().databaseIndexes().stream().map(context.catalog()::getDatabase).toList();
    if (context.spec().participants().hasDatabaseServer()) {
      Tasks.runInParallel(
          databases.stream().collect(groupingBy(this::getServerKey)).values(), this::startServer);
    } else {
      databases.forEach(
          database ->
              jdbcUrls.put(
                  database.index(),
                  SqlDatabase.formatSqliteUrl(
                      context.getOutput().getDatabaseFile(database.name().value()))));
    }
    runOnDatabases(SqlDatabase::createTables);
  }

  Map<Integer, String> getJdbcUrls() {
    return Map.copyOf(jdbcUrls);
  }

  void exportDatabases() {
    runOnDatabases(database -> database.exportContent(context.getOutput().getHistoryDirectory()));
  }

  /** Kills, pauses or restores the server of a database, if it has one. */
  void setServerLiveness(int databaseIndex, Liveness liveness) {
    Liveness previous = livenessByDatabase.getOrDefault(databaseIndex, Liveness.RUNNING);
    if (previous == liveness) {
      return;
    }
    livenessByDatabase.put(databaseIndex, liveness);
    DatabaseServer server = requireNonNull(serversByDatabase.get(databaseIndex));
    try {
      if (previous.needsRestart() && !liveness.needsRestart()) {
        server.restart();
      }
      switch (liveness) {
        case RUNNING -> server.sendSignal("CONT");
        case PAUSED, POWERLESS -> server.sendSignal("STOP");
        case KILLED -> server.kill();
      }
    } catch (IOException | InterruptedException e) {
      throw new ProcessException("cannot control the database server: " + e.getMessage(), e);
    }
  }

  long measureServerCpuTimeUs() {
    return serversByDatabase.values().stream()
        .distinct()
        .flatMap(server -> server.listProcesses().stream())
        .mapToLong(
            process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1_000)
        .sum();
  }

  /** A fault target has a server of its own, so that the other databases stay healthy. */
  private String getServerKey(Catalog.Database database) {
    FaultTarget target = new FaultTarget.Database(database.service(), database.indexInService());
    return context.catalog().getWorkload().faults().stream()
            .anyMatch(fault -> fault.target().equals(target))
        ? target.formatLabel()
        : "shared:" + database.index() / MAX_DATABASES_PER_SERVER;
  }

  private void startServer(List<Catalog.Database> databases) {
    DatabaseProduct product =
        context.spec().participants() == ParticipantKind.POSTGRESQL
            ? DatabaseProduct.POSTGRESQL
            : DatabaseProduct.MARIADB;
    try {
      DatabaseServer server = context.workspace().addResource(DatabaseServer.start(product));
      for (Catalog.Database database : databases) {
        serversByDatabase.put(database.index(), server);
        jdbcUrls.put(database.index(), server.createDatabase("bench_" + database.index()));
      }
    } catch (IOException | InterruptedException | SQLException e) {
      throw new ProcessException("cannot start a database server: " + e.getMessage(), e);
    }
  }

  private void runOnDatabases(DatabaseAction action) {
    context.plan().databaseIndexes().parallelStream()
        .forEach(
            index -> {
              try {
                action.run(
                    new SqlDatabase(
                        context.catalog(),
                        index,
                        requireNonNull(jdbcUrls.get(index)),
                        context.spec().settings()));
              } catch (SQLException e) {
                throw new IllegalStateException(
                    "database "
                        + context.catalog().getDatabase(index).name()
                        + ": "
                        + e.getMessage(),
                    e);
              }
            });
  }

  private interface DatabaseAction {
    void run(SqlDatabase database) throws SQLException;
  }
}
