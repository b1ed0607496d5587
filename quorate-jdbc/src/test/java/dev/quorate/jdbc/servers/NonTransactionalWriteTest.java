package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.dialect.support.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Savepoint;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** On MariaDB, DDL is noticed before a write whose effect no rollback could revert. */
@EnumSource(names = {"MARIADB", "MARIADB_WITH_CONNECTOR_J"})
final class NonTransactionalWriteTest extends EngineTest {
  private static final String UPDATE = "UPDATE stock SET depot = 7 WHERE id = 1";

  @Override
  DataSourceOptions.Builder createOptions() {
    return DataSourceOptions.builder().addReservableColumn("stock", "quantity", 0);
  }

  @BeforeEach
  void cacheDefinition() throws SQLException {
    createStock();
    database.execute("CREATE TABLE ledger (n INT) ENGINE = MyISAM");
    wrapped.assertUndone("stock", UPDATE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | UPDATE stock SET depot = 7 WHERE id = 1
          false | UPDATE stock SET depot = 7 WHERE id = 1
          false | UPDATE stock SET depot = 7 WHERE depot = 2
          true  | UPDATE stock SET quantity = quantity - 1 WHERE id = 1
          false | UPDATE stock SET quantity = quantity - 1 WHERE id = 1
          true  | INSERT INTO stock VALUES (4, 0, 0)
          false | INSERT INTO stock VALUES (4, 0, 0)
          false | INSERT INTO stock VALUES (1, 0, 0) ON DUPLICATE KEY UPDATE depot = 7
          true  | DELETE FROM stock WHERE id IN (1, 2)
          """)
  void newTriggerDoesNotFire(boolean isAutoCommit, String sql) throws SQLException {
    createTrigger(sql.substring(0, sql.indexOf(' ')));
    GlobalTransaction transaction = wrapped.beginTransaction();
    assertThatThrownBy(
            () ->
                wrapped.runInTransaction(
                    transaction,
                    connection -> {
                      connection.setAutoCommit(isAutoCommit);
                      executeSql(connection, sql);
                      connection.setAutoCommit(true);
                    }))
        .isInstanceOf(SQLFeatureNotSupportedException.class)
        .hasMessageContaining("audit_stock");
    wrapped.rollBack(transaction);
    assertThat(database.dumpTable("ledger")).isEmpty();
  }

  /** The probe of an insert takes a round trip of its own, and its lock must outlast that. */
  @Test
  void probeBlocksDdlUntilCommit() throws Exception {
    database.execute("SET lock_wait_timeout = 1");
    GlobalTransaction transaction = wrapped.beginTransaction();
    PausePoint pausePoint = wrapped.getInstance().getPausePoint();
    CompletableFuture<Void> armed = new CompletableFuture<>();
    CompletableFuture<Void> work =
        wrapped.runAsync(
            transaction,
            connection -> {
              connection.setAutoCommit(false);
              executeSql(connection, "INSERT INTO stock VALUES (4, 0, 0)");
              connection.commit();
              pausePoint.pauseAfter(1);
              armed.complete(null);
              executeSql(connection, "INSERT INTO stock VALUES (5, 0, 0)");
              connection.commit();
            });
    CompletableFuture.anyOf(armed, work).join();
    assertThat(pausePoint.waitUntilPaused(work)).isTrue();
    try {
      assertThatThrownBy(() -> createTrigger("INSERT")).hasMessageContaining("Lock wait timeout");
    } finally {
      pausePoint.resume();
    }
    work.join();
    wrapped.rollBack(transaction);
  }

  @Test
  void newEngineIsRefusedBeforeWrite() throws SQLException {
    database.execute("ALTER TABLE stock ENGINE = MyISAM");
    wrapped.assertRefused("stock", UPDATE, "MyISAM");
  }

  /** A rollback to a savepoint at the start of the transaction releases its metadata locks. */
  @Test
  void triggerCreatedAfterRollbackToSavepointDoesNotFire() throws SQLException {
    database.execute("SET lock_wait_timeout = 1");
    GlobalTransaction transaction = wrapped.beginTransaction();
    assertThatThrownBy(
            () ->
                wrapped.runInTransaction(
                    transaction,
                    connection -> {
                      connection.setAutoCommit(false);
                      Savepoint savepoint = connection.setSavepoint();
                      executeSql(connection, UPDATE);
                      connection.rollback(savepoint);
                      createTrigger("UPDATE");
                      executeSql(connection, UPDATE);
                      connection.commit();
                    }))
        .hasMessageContaining("audit_stock");
    wrapped.rollBack(transaction);
    assertThat(database.dumpTable("ledger")).isEmpty();
  }

  private void createTrigger(String event) throws SQLException {
    database.execute(
        "CREATE TRIGGER audit_stock BEFORE %s ON stock FOR EACH ROW INSERT INTO ledger VALUES (1)"
            .formatted(event));
  }
}
