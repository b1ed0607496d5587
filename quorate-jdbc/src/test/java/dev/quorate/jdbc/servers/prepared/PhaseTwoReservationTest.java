package dev.quorate.jdbc.servers.prepared;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** Phase two replaces its connection while the pool's other borrowers wait for phase two. */
final class PhaseTwoReservationTest {
  private static final int WRITER_COUNT = 15;
  private static final String CREDIT_SQL = "UPDATE stock SET quantity = quantity + 1 WHERE id = 1";

  @Test
  void lostConnectionIsReplacedBeforeWaitingWritersGetIt() throws Exception {
    ExecutorService writers = Executors.newFixedThreadPool(WRITER_COUNT);
    try (ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
        PreparedInstance instance =
            new PreparedInstance(
                database.getUrl() + "&ApplicationName=" + database.getName(), database.getName())) {
      database.execute(
          "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
          "INSERT INTO stock VALUES (1, 0)");
      GlobalTransaction transaction = instance.beginTransaction();
      instance.serveCall(transaction, CREDIT_SQL);
      for (int index = 0; index < WRITER_COUNT; index++) {
        var unused = writers.submit(() -> creditLocally(instance));
      }
      String sessions = "pg_stat_activity WHERE application_name = '" + database.getName() + "'";
      int connectionCount = instance.pool.getMaximumPoolSize() - 1;
      createWait()
          .until(
              () ->
                  database
                          .queryRows(
                              "SELECT pid FROM " + sessions + " AND wait_event_type = 'Lock'")
                          .size()
                      == connectionCount);
      createWait()
          .until(
              () ->
                  instance.pool.getHikariPoolMXBean().getThreadsAwaitingConnection()
                      >= WRITER_COUNT - connectionCount);
      database.queryRows(
          "SELECT pg_terminate_backend(pid) FROM "
              + sessions
              + " AND wait_event_type IS DISTINCT FROM 'Lock'");

      transaction.rollback();

      createWait()
          .atMost(Duration.ofSeconds(25))
          .untilAsserted(
              () ->
                  assertThat(database.queryRows("SELECT quantity FROM stock"))
                      .containsExactly(Integer.toString(WRITER_COUNT)));
    } finally {
      writers.shutdownNow();
    }
  }

  private static boolean creditLocally(PreparedInstance instance) throws Exception {
    try (Connection connection = instance.dataSource.getConnection()) {
      TransactionContext.runLocal(() -> executeSql(connection, CREDIT_SQL));
    }
    return true;
  }
}
