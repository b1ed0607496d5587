package dev.quorate.jdbc.servers.sessions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Branches and phase two on one SQLite connection, with the application's phase-two executor. */
final class SingleConnectionTest {
  private static final String DEBIT_SQL = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1";

  private final AtomicInteger phaseTwoTaskCount = new AtomicInteger();
  private WrappedDatabase wrapped;

  @BeforeEach
  void createDatabase() throws Exception {
    wrapped =
        new WrappedDatabase(
            new ScratchDatabase(Engine.SQLITE),
            pool -> pool.setMaximumPoolSize(1),
            DataSourceOptions.builder()
                .borrowPhaseTwoConnectionPerBatch()
                .setPhaseTwoExecutor(
                    task -> {
                      phaseTwoTaskCount.incrementAndGet();
                      new Thread(task).start();
                    }));
    wrapped
        .getDatabase()
        .execute(
            "CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INT)",
            "INSERT INTO stock VALUES (1, 10)");
  }

  @AfterEach
  void dropDatabase() throws Exception {
    wrapped.close();
  }

  @Test
  void undoRunsOnTheExecutor() throws Exception {
    wrapped.assertUndone("stock", DEBIT_SQL);
    assertThat(phaseTwoTaskCount).hasPositiveValue();
  }

  @Test
  void waiterLeavesTheConnectionToTheUndoThatItAwaits() throws Exception {
    wrapped.assertWaits(DEBIT_SQL, DEBIT_SQL);
  }

  @Test
  void waiterThatWouldKeepTheConnectionFails() throws Exception {
    GlobalTransaction holder = wrapped.beginTransaction();
    GlobalTransaction waiter = wrapped.beginTransaction();
    wrapped.execute(holder, DEBIT_SQL);
    assertThatThrownBy(
            () ->
                wrapped.runInTransaction(
                    waiter,
                    connection -> {
                      try (var query = connection.createStatement();
                          var openRows =
                              query.executeQuery("SELECT id FROM stock /* quorate:provisional */");
                          var update = connection.createStatement()) {
                        assertThat(openRows.next()).isTrue();
                        update.executeUpdate(DEBIT_SQL);
                      }
                    }))
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("40001"))
        .hasMessageContaining("too many connections");
    waiter.rollback();
    wrapped.rollBack(holder);
  }
}
