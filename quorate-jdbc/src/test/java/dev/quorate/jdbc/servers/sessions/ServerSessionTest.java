package dev.quorate.jdbc.servers.sessions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.PausePoint;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Behaviour that needs several schemas or concurrent writers, which SQLite does not have. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
class ServerSessionTest extends EngineTest {
  @Test
  void sameTableNameInTwoSchemas() throws Exception {
    createStock();
    try (ScratchDatabase other = new ScratchDatabase(engine)) {
      other.execute(
          "CREATE TABLE stock (depot INT PRIMARY KEY, id INT, quantity INT)",
          "INSERT INTO stock VALUES (1, 1, 5), (2, 1, 6)");
      String update = "UPDATE stock SET quantity = 0 WHERE id = 1";
      wrapped.assertUndone(
          List.of("stock", other.getName() + ".stock"),
          connection -> {
            Queries.executeSql(connection, update);
            if (engine.isMysqlFamily()) {
              connection.setCatalog(other.getName());
            } else {
              connection.setSchema(other.getName());
            }
            Queries.executeSql(connection, update);
            assertThat(other.queryRows("SELECT sum(quantity) FROM stock")).containsExactly("0");
          });
      // The next borrower of that pooled connection must not get the other schema's plan.
      wrapped.assertUndone("stock", update);
      wrapped.assertDoesNotWait(update, "UPDATE " + other.getName() + ".stock SET quantity = 1");
    }
  }

  @Test
  void rowInsertedBetweenImageAndUpdateIsNeverChangedWithoutImage() throws Exception {
    createStock();
    String update = "UPDATE stock SET quantity = 0 WHERE depot = 2";
    wrapped.assertUndone("stock", update); // Loads the table's definition.
    PausePoint pausePoint = wrapped.getInstance().getPausePoint();
    for (int callCount = 0; ; callCount++) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      int passingCallCount = callCount;
      pausePoint.pauseAfter(Integer.MAX_VALUE);
      CompletableFuture<Void> branch =
          wrapped.runAsync(
              transaction,
              connection -> {
                connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
                pausePoint.skipCalls(passingCallCount);
                Queries.executeSql(connection, update);
              });
      boolean isPaused = pausePoint.waitUntilPaused(branch);
      database.execute("INSERT INTO stock VALUES (" + (100 + callCount) + ", 7, 2)");
      pausePoint.resume();
      branch.join();
      wrapped.rollBack(transaction);
      assertThat(database.queryRows("SELECT id FROM stock WHERE quantity = 0")).isEmpty();
      if (!isPaused) {
        assertThat(callCount).as("statements of a branch").isGreaterThan(3);
        return;
      }
    }
  }

  /** In a pool with autocommit, MariaDB gets the undo record and the commit in one statement. */
  @Test
  void barrierFailsCommitOfAutoCommitStatement() throws Exception {
    createStock();
    String update = "UPDATE stock SET quantity = 0 WHERE id = 1";
    wrapped.assertUndone("stock", update); // Loads the table's definition.
    PausePoint pausePoint = wrapped.getInstance().getPausePoint();
    GlobalTransaction transaction = wrapped.beginTransaction();
    pausePoint.pauseAfter(0);
    CompletableFuture<Void> branch = wrapped.executeAsync(transaction, update);
    assertThat(pausePoint.waitUntilPaused(branch)).isTrue();
    wrapped.rollBack(transaction);

    pausePoint.resume();

    assertThatThrownBy(branch::join).hasMessageContaining("rolled back before this branch");
    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("10");
    WrappedDatabase.createWait()
        .until(() -> QuorateSchema.listUndoRecords(database.getConnection()).isEmpty());
  }

  @Test
  void urlWithTwoHostsNamesSameResource() throws Exception {
    createStock();
    String address = "127.0.0.1:" + engine.getServer().getPort();
    String url =
        database
            .getUrl()
            .replace(address, address + "," + address)
            .replace("jdbc:mariadb:", "jdbc:mariadb:sequential:");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "DELETE FROM stock");
    wrapped.getInstance().getDataSource().close();
    try (ServiceInstance ignored =
        new ServiceInstance(database, pool -> pool.setJdbcUrl(url), DataSourceOptions.DEFAULTS)) {
      wrapped.rollBack(transaction);
    }
    assertThat(database.dumpTable("stock")).hasSize(3);
  }

  @Test
  void functionThatMayWriteIsRefusedUnlessDeclaredSafe() throws Exception {
    createStock();
    database.execute(
        chooseSql(
            "CREATE FUNCTION clear_stock() RETURNS INT LANGUAGE sql AS 'DELETE FROM stock; SELECT 1'",
            "CREATE FUNCTION clear_stock() RETURNS INT DETERMINISTIC BEGIN DELETE FROM stock; RETURN 1; END"),
        chooseSql(
            "CREATE FUNCTION get_one() RETURNS INT STABLE LANGUAGE sql AS 'SELECT 1'",
            "CREATE FUNCTION get_one() RETURNS INT NO SQL RETURN 1"));

    wrapped.assertRefused("stock", "SELECT CLEAR_STOCK()", "the function clear_stock");
    wrapped.assertUndone("stock", "UPDATE stock SET quantity = get_one() WHERE id = 1");
    DataSourceOptions options =
        DataSourceOptions.builder().declareFunctionSafe("clear_stock").build();
    try (ServiceInstance instance = new ServiceInstance(database, pool -> {}, options);
        GlobalTransaction ignored = instance.getClient().begin(TestCluster.TIMEOUT);
        Connection connection = instance.getDataSource().getConnection()) {
      assertThat(Queries.queryString(connection, "SELECT clear_stock()")).isEqualTo("1");
    }
  }
}
