package dev.quorate.jdbc.servers.cost;

import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.RoundTripCounter;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.SqlWrite;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Counts a branch's network round trips, commit included, between the driver and the server. */
class RoundTripTest {
  private static final int WARMUP_COUNT = 8;

  /** If the driver can reconnect, the commit cannot carry the read of the checkpoint. */
  private static final int CHECKPOINT_COUNT = 1;

  private static final String READ = "SELECT quantity FROM stock WHERE id = 1";
  private static final SqlWrite UPDATE =
      new SqlWrite(
          "UPDATE stock SET quantity = quantity - ?, note = 'b' WHERE id = ? AND quantity > 0",
          List.of(List.of(1, 1)),
          false);

  static Stream<Arguments> listCases() {
    return Engine.listServers()
        .flatMap(engine -> Stream.of(Arguments.of(engine, true), Arguments.of(engine, false)));
  }

  @ParameterizedTest(name = "{0}, autocommit in the pool: {1}")
  @MethodSource("listCases")
  void singleRowUpdateTakesDocumentedCount(Engine engine, boolean isPoolAutoCommit)
      throws Exception {
    try (RoundTripCounter counter = new RoundTripCounter(engine.getServer().getPort());
        WrappedDatabase wrapped =
            wrapDatabase(engine, counter, pool -> pool.setAutoCommit(isPoolAutoCommit))) {
      // Connector/J commits again after a merged commit, unless SQL has begun the transaction.
      int expectedCount =
          switch (engine) {
            case MARIADB -> isPoolAutoCommit ? 4 : 3;
            case MYSQL -> isPoolAutoCommit ? 4 : 5;
            case POSTGRESQL -> 2;
            default -> 4;
          };
      assertThat(countRoundTrips(wrapped, counter, false, UPDATE::execute))
          .isEqualTo(expectedCount);
      boolean defersWrite = engine.getDialectName().equals("mariadb");
      assertThat(countRoundTrips(wrapped, counter, true, UPDATE::execute))
          .isEqualTo(expectedCount - (defersWrite ? 1 : 0));
      ConnectionAction read = connection -> Queries.executeSql(connection, READ);
      int namespaceCount = countNamespaceReads(engine);
      assertThat(countRoundTrips(wrapped, counter, true, read))
          .isEqualTo(!engine.isMysqlFamily() ? 2 : (isPoolAutoCommit ? 4 : 3) + namespaceCount);
      // The read locks its table first, and the driver begins the transaction.
      ConnectionAction readAndUpdate =
          connection -> {
            read.runAction(connection);
            UPDATE.execute(connection);
          };
      assertThat(countRoundTrips(wrapped, counter, false, readAndUpdate))
          .isEqualTo(
              switch (engine) {
                case POSTGRESQL -> 3;
                default ->
                    5
                        + namespaceCount
                        + (isPoolAutoCommit ? 1 : 0)
                        + (engine.usesConnectorJ() ? 1 : 0)
                        + (engine.isMysql() ? 1 : 0);
              });
    }
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
  void localQueryTakesOneRoundTripAndOneCheck(Engine engine) throws Exception {
    try (RoundTripCounter counter = new RoundTripCounter(engine.getServer().getPort());
        WrappedDatabase wrapped = wrapDatabase(engine, counter, pool -> {})) {
      Thread reader = Thread.currentThread();
      AtomicInteger checkCount = new AtomicInteger();
      wrapped
          .getInstance()
          .setCoordinatorInterceptor(
              (method, arguments, invocation) -> {
                if (method.getName().startsWith("check") && Thread.currentThread().equals(reader)) {
                  checkCount.incrementAndGet();
                }
                return invocation.call();
              });
      for (String query : List.of(READ, "SELECT note FROM stock WHERE quantity > 0")) {
        List<Integer> roundTripCounts = new ArrayList<>();
        List<Integer> checkCounts = new ArrayList<>();
        for (int index = 0; index < WARMUP_COUNT; index++) {
          try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
            Queries.queryString(connection, query);
          }
          roundTripCounts.add(counter.takeCount());
          checkCounts.add(checkCount.getAndSet(0));
        }
        assertThat(Collections.min(roundTripCounts))
            .as(query)
            .isEqualTo(1 + countNamespaceReads(engine));
        assertThat(Collections.min(checkCounts)).as(query).isOne();
      }
    }
  }

  /** The counter includes the connection of phase two, which would verify the query. */
  @Test
  void preparedQueryUnderAFixedSnapshotNeedsNoOtherConnection() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    database.execute(
        "CREATE TABLE stock (id BIGINT PRIMARY KEY, quantity INT)",
        "INSERT INTO stock VALUES (1, 1)");
    int port = Engine.POSTGRESQL.getServer().getPort();
    try (RoundTripCounter counter = new RoundTripCounter(port);
        WrappedDatabase wrapped =
            new WrappedDatabase(
                database,
                pool ->
                    pool.setJdbcUrl(database.getUrl().replace(":" + port, ":" + counter.getPort())),
                DataSourceOptions.builder());
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      wrapped.getInstance().stopClusterDeliveries();
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      connection.setAutoCommit(false);
      List<Integer> counts = new ArrayList<>();
      for (int index = 0; index < 2 * WARMUP_COUNT; index++) {
        Queries.queryString(connection, READ);
        connection.commit();
        counts.add(counter.takeCount());
      }

      assertThat(Collections.min(counts)).isEqualTo(2);
    }
  }

  /** The first branch on a table also checks the migration keys. */
  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
  void preconditionsOfTheCommitTakeNoRoundTrip(Engine engine) throws Exception {
    try (RoundTripCounter counter = new RoundTripCounter(engine.getServer().getPort());
        WrappedDatabase wrapped = wrapDatabase(engine, counter, pool -> {})) {
      int laterBranchCount = countRoundTrips(wrapped, counter, true, UPDATE::execute);
      List<Integer> firstBranchCounts = new ArrayList<>();
      for (int index = 0; index < WARMUP_COUNT; index++) {
        GlobalTransaction transaction = wrapped.beginTransaction();
        counter.takeCount();
        wrapped.runInTransaction(transaction, UPDATE::execute);
        firstBranchCounts.add(counter.takeCount());
        transaction.commit();
      }
      wrapped.waitUntilSettled();
      List<Integer> localCounts = new ArrayList<>();
      try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
        for (int index = 0; index < WARMUP_COUNT; index++) {
          UPDATE.execute(connection);
          localCounts.add(counter.takeCount());
        }
      }

      assertThat(Collections.min(firstBranchCounts)).isEqualTo(laterBranchCount);
      assertThat(Collections.min(localCounts)).isEqualTo(engine.isMysqlFamily() ? 4 : 2);
    }
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
  void autoUpdatedTimeTakesNoRoundTrip(Engine engine) throws Exception {
    try (RoundTripCounter counter = new RoundTripCounter(engine.getServer().getPort());
        WrappedDatabase wrapped = wrapDatabase(engine, counter, pool -> {})) {
      wrapped
          .getDatabase()
          .execute(
              """
              CREATE TABLE item (id INT PRIMARY KEY, sku VARCHAR(8) UNIQUE, quantity INT,
                updated_at TIMESTAMP(6) NULL ON UPDATE CURRENT_TIMESTAMP(6))
              """,
              "INSERT INTO item VALUES (1, 'a', 100, NULL)");
      int expectedCount = countRoundTrips(wrapped, counter, false, UPDATE::execute);

      for (String predicate : List.of("id = 1", "sku = 'a'")) {
        String sql = "UPDATE item SET quantity = quantity - 1 WHERE " + predicate;
        assertThat(
                countRoundTrips(
                    wrapped, counter, false, connection -> Queries.executeSql(connection, sql)))
            .as(predicate)
            .isEqualTo(expectedCount);
      }
    }
  }

  @Test
  void publicationAndTimeZoneChecksTakeNoRoundTrip() throws Exception {
    Engine engine = Engine.POSTGRESQL;
    try (RoundTripCounter counter = new RoundTripCounter(engine.getServer().getPort());
        WrappedDatabase wrapped = wrapDatabase(engine, counter, pool -> {})) {
      wrapped
          .getDatabase()
          .execute(
              "CREATE TABLE line (id INT PRIMARY KEY)",
              "ALTER TABLE stock ADD counted_on DATE CHECK (counted_on <= CURRENT_DATE)");
      AtomicInteger lastId = new AtomicInteger();
      ConnectionAction batch =
          connection -> {
            try (PreparedStatement insert =
                connection.prepareStatement("INSERT INTO line VALUES (?)")) {
              for (int index = 0; index < 4; index++) {
                insert.setInt(1, lastId.incrementAndGet());
                insert.addBatch();
              }
              insert.executeBatch();
            }
          };
      ConnectionAction twoBatches =
          connection -> {
            batch.runAction(connection);
            batch.runAction(connection);
          };

      assertThat(countRoundTrips(wrapped, counter, false, UPDATE::execute)).isEqualTo(2);
      assertThat(countRoundTrips(wrapped, counter, false, twoBatches))
          .isEqualTo(countRoundTrips(wrapped, counter, false, batch) + 1);
    }
  }

  /** Such a driver could move the next statement to a session in autocommit mode. */
  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
  void driverThatCanReconnectBeginsTransactionItself(Engine engine) throws Exception {
    List<Consumer<HikariConfig>> settings = new ArrayList<>();
    settings.add(
        pool ->
            pool.setJdbcUrl(
                pool.getJdbcUrl()
                    .replaceFirst("//([^/]+)", "//$1,$1")
                    .replace("jdbc:mariadb:", "jdbc:mariadb:sequential:")));
    if (engine.usesConnectorJ()) {
      settings.add(pool -> pool.addDataSourceProperty("autoReconnect", "true"));
    }
    for (Consumer<HikariConfig> setting : settings) {
      try (RoundTripCounter counter = new RoundTripCounter(engine.getServer().getPort());
          WrappedDatabase wrapped = wrapDatabase(engine, counter, setting)) {
        assertThat(countRoundTrips(wrapped, counter, false, UPDATE::execute))
            .isEqualTo(
                1 // No statement can verify the namespace of a session that may be replaced.
                    + CHECKPOINT_COUNT
                    + 9 // The marker takes two, and the commit and the pool's mode one each.
                    + (engine.isMysql() ? 1 : 0));
      }
    }
  }

  /** A query cannot carry the check on MySQL, and only Connector/J can make that unnecessary. */
  private static int countNamespaceReads(Engine engine) {
    return engine == Engine.MYSQL_WITH_MARIADB_DRIVER ? 1 : 0;
  }

  private static WrappedDatabase wrapDatabase(
      Engine engine, RoundTripCounter counter, Consumer<HikariConfig> poolSettings)
      throws Exception {
    ScratchDatabase database = new ScratchDatabase(engine);
    database.execute(
        "CREATE TABLE stock (id BIGINT PRIMARY KEY, quantity INT, note VARCHAR(20))",
        "INSERT INTO stock VALUES (1, 1000, 'a')");
    String url =
        database.getUrl().replace(":" + engine.getServer().getPort(), ":" + counter.getPort());
    return new WrappedDatabase(
        database,
        pool -> {
          pool.setJdbcUrl(url);
          poolSettings.accept(pool);
        },
        DataSourceOptions.builder().setPhaseTwoDataSource(database.createDataSource("")));
  }

  /** The minimum excludes catalog queries and the pool's validation of an idle connection. */
  private static int countRoundTrips(
      WrappedDatabase wrapped,
      RoundTripCounter counter,
      boolean isAutoCommit,
      ConnectionAction action)
      throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    List<Integer> counts = new ArrayList<>();
    for (int index = 0; index < WARMUP_COUNT; index++) {
      wrapped.runInTransaction(
          transaction,
          connection -> {
            connection.setAutoCommit(isAutoCommit);
            action.runAction(connection);
            if (!isAutoCommit) {
              connection.commit();
            }
          });
      counts.add(counter.takeCount());
    }
    wrapped.rollBack(transaction);
    return Collections.min(counts);
  }
}
