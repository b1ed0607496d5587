package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.reads.UndecidedWriteTest.assertSerializationFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.testdatabases.DatabaseServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * Behind PgBouncer, a transaction has the isolation level that its server session was left with.
 */
final class PooledIsolationTest {
  private static final String UPDATE_SQL = "UPDATE stock SET quantity = 99 WHERE id = 2";
  private static final String QUERY_SQL = "SELECT quantity FROM stock WHERE id = ";
  private static final String SET_SQL = "SET default_transaction_isolation = ";

  private interface Scenario {
    void runScenario(WrappedDatabase writers, Connection reader, Connection otherClient)
        throws Exception;
  }

  @Test
  void repeatableReadOnAReadCommittedSessionReturnsNoUndecidedWrite() throws Exception {
    runBehindPgbouncer(
        (writers, reader, otherClient) -> {
          reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          queryString(reader, QUERY_SQL + 1);
          executeSql(otherClient, SET_SQL + "'read committed'");
          reader.setAutoCommit(false);
          queryString(reader, QUERY_SQL + 1);
          GlobalTransaction writer = writers.beginTransaction();
          writers.execute(writer, UPDATE_SQL);

          assertSerializationFailure(() -> queryString(reader, QUERY_SQL + 2));
          writers.rollBack(writer);
        });
  }

  @Test
  void readCommittedOnTheSessionOfAnotherClientReturnsNoUndoneWrite() throws Exception {
    runBehindPgbouncer(
        (writers, reader, otherClient) -> {
          queryString(reader, QUERY_SQL + 1); // The first borrow checks the connection's level.
          executeSql(otherClient, SET_SQL + "'repeatable read'");
          GlobalTransaction writer = writers.beginTransaction();
          writers.execute(writer, UPDATE_SQL);
          reader.setAutoCommit(false);
          queryString(reader, QUERY_SQL + 1);
          writers.rollBack(writer);
          queryString(reader, QUERY_SQL + 1); // Its reply advances the read position.

          assertThat(queryString(reader, QUERY_SQL + 2)).isEqualTo("20");
        });
  }

  private static void runBehindPgbouncer(Scenario scenario) throws Exception {
    try (WrappedDatabase writers = new WrappedDatabase(Engine.POSTGRESQL)) {
      ScratchDatabase database = writers.getDatabase();
      // The reader's transaction occupies PgBouncer's only server session.
      DataSourceOptions options =
          DataSourceOptions.builder()
              .setLockWaitTimeout(Duration.ofMillis(500))
              .setPhaseTwoDataSource(database.createDataSource(""))
              .build();
      database.execute(
          "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
          "INSERT INTO stock VALUES (1, 10), (2, 20)");
      try (DatabaseServer pgbouncer =
              Engine.POSTGRESQL.getServer().startPgbouncer(database.getName());
          Connection otherClient = DriverManager.getConnection(pgbouncer.getJdbcUrl("postgres"));
          ServiceInstance instance =
              new ServiceInstance(
                  database, pool -> pool.setJdbcUrl(pgbouncer.getJdbcUrl("postgres")), options);
          Connection reader = instance.getDataSource().getConnection()) {
        scenario.runScenario(writers, reader, otherClient);
      }
    }
  }
}
