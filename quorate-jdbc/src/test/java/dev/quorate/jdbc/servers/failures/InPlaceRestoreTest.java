package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A backup that is restored into the running server commits no write, even before a batch. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class InPlaceRestoreTest extends EngineTest {
  private static final String UPDATE_SQL = "UPDATE stock SET quantity = 0 WHERE id = 1";
  private static final String QUANTITY_SQL = "SELECT quantity FROM stock WHERE id = 1";

  @BeforeEach
  void createTable() throws SQLException {
    createStock();
    raiseCheckpoint();
  }

  @Test
  void branchIsRefused() throws SQLException {
    restoreCheckpoint();

    assertThatThrownBy(() -> wrapped.execute(wrapped.beginTransaction(), UPDATE_SQL))
        .hasMessageContaining("lacks commits");
    assertThat(database.queryRows(QUANTITY_SQL)).containsExactly("10");
  }

  @Test
  void localWriteIsRefused() throws SQLException {
    restoreCheckpoint();

    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      assertThatThrownBy(() -> executeSql(connection, UPDATE_SQL))
          .hasMessageContaining("lacks commits");
    }
    assertThat(database.queryRows(QUANTITY_SQL)).containsExactly("10");
  }

  @Test
  void serializableLocalWriteIsRefused() throws SQLException {
    restoreCheckpoint();

    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
      assertThatThrownBy(() -> executeSql(connection, UPDATE_SQL))
          .hasMessageContaining("lacks commits");
    }
    assertThat(database.queryRows(QUANTITY_SQL)).containsExactly("10");
  }

  @Test
  void snapshotBeforeTheLatestCheckpointIsNoBackup() throws SQLException {
    try (Connection connection = wrapped.startInstance().getDataSource().getConnection()) {
      if (engine != Engine.SQLITE) {
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      }
      connection.setAutoCommit(false);
      executeSql(connection, QUANTITY_SQL);
      raiseCheckpoint();
      executeSql(connection, UPDATE_SQL);
      connection.commit();
    }

    assertThat(database.queryRows(QUANTITY_SQL)).containsExactly("0");
  }

  private void raiseCheckpoint() throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = quantity + 1 WHERE id = 2");
    transaction.commit();
    wrapped.waitUntilSettled();
  }

  private void restoreCheckpoint() throws SQLException {
    wrapped.getInstance().stopClusterDeliveries();
    database.execute("UPDATE quorate_checkpoint SET log_index = 1");
  }
}
