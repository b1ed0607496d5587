package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.io.ByteArrayInputStream;
import java.io.StringReader;
import java.sql.BatchUpdateException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** The behaviour of connections and statements, and the ways around the wrapper that it closes. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
final class ConnectionContractTest extends EngineTest {
  private static final String UPDATE = "UPDATE stock SET quantity = 0 WHERE id = 1";

  private QuorateDataSource dataSource;

  @BeforeEach
  void prepareDataSource() throws SQLException {
    createStock();
    dataSource = wrapped.getInstance().getDataSource();
  }

  @Test
  void everyPathToConnectionLeadsToWrapper() throws Exception {
    Class<?> driverType = database.getConnection().getClass();
    wrapped.runInTransaction(
        wrapped.beginTransaction(),
        connection -> {
          try (Statement statement = connection.createStatement();
              ResultSet rows = statement.executeQuery("SELECT * FROM stock");
              ResultSet tables = connection.getMetaData().getTables(null, null, "stock", null)) {
            assertThat(rows.getStatement().getConnection()).isSameAs(connection);
            assertThat(connection.getMetaData().getConnection()).isSameAs(connection);
            assertThat(connection.unwrap(Connection.class)).isSameAs(connection);
            assertThat(tables.getStatement()).isNull();
          }
          assertThatThrownBy(() -> connection.unwrap(driverType))
              .hasMessageContaining("unwrapping");
          assertThatThrownBy(
                  () ->
                      connection.createStatement(
                          ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE))
              .hasMessageContaining("updatable result set");
          assertThatThrownBy(() -> executeSql(connection, "COMMIT")).hasMessageContaining("COMMIT");
          assertThatThrownBy(() -> executeSql(connection, "DROP TABLE stock"))
              .hasMessageContaining("DROP");
          assertThatThrownBy(() -> executeSql(connection, "DELETE FROM quorate_undo"))
              .hasMessageContaining("excluded");
        });
  }

  @Test
  void swallowedFailureCannotCommit() throws Exception {
    List<WrappedDatabase.ConnectionAction> failures =
        List.of(
            connection ->
                assertThatThrownBy(() -> executeSql(connection, "TRUNCATE stock"))
                    .isInstanceOf(SQLException.class),
            connection ->
                assertThatThrownBy(
                        () -> executeSql(connection, "INSERT INTO stock VALUES (2, 0, 0)"))
                    .isInstanceOf(SQLException.class),
            connection -> {
              connection.setAutoCommit(false);
              executeSql(connection, "DELETE FROM stock WHERE id = 2");
            });
    for (WrappedDatabase.ConnectionAction failure : failures) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, UPDATE);
      wrapped.runInTransaction(transaction, failure);

      assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
      wrapped.waitUntilSettled();
      assertThat(database.queryRows("SELECT sum(quantity) FROM stock")).containsExactly("60");
    }
  }

  @Test
  void writeDuringSuspensionDoesNotEscapeGlobalTransaction() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          try (TransactionContext.Scope ignored = TransactionContext.join(null)) {
            executeSql(connection, UPDATE);
          }
          assertThatThrownBy(connection::commit).hasMessageContaining("was suspended");
        });

    assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    assertThat(database.queryRows("SELECT sum(quantity) FROM stock")).containsExactly("60");
  }

  @Test
  void halfAppliedBatchAbortsUntilRollbackToSavepoint() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, UPDATE);
          Savepoint savepoint = connection.setSavepoint();
          try (PreparedStatement insert =
              connection.prepareStatement("INSERT INTO stock (id) VALUES (?)")) {
            for (int id : new int[] {4, 3}) {
              insert.setInt(1, id);
              insert.addBatch();
            }
            assertThatThrownBy(insert::executeBatch).isInstanceOf(BatchUpdateException.class);
          }
          assertThatThrownBy(() -> executeSql(connection, UPDATE)).hasMessageContaining("aborted");
          connection.rollback(savepoint);
          connection.commit();
        });

    assertThat(database.queryRows("SELECT quantity FROM stock ORDER BY id"))
        .containsExactly("0", "20", "30");
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT sum(quantity) FROM stock")).containsExactly("60");
  }

  @Test
  void localTransactionCannotSpanStartOfGlobalOne() throws Exception {
    try (Connection connection = dataSource.getConnection()) {
      connection.setAutoCommit(false);
      executeSql(connection, UPDATE);
      try (GlobalTransaction transaction =
          wrapped.getInstance().getClient().begin(TestCluster.TIMEOUT)) {
        assertThatThrownBy(() -> executeSql(connection, "DELETE FROM stock"))
            .hasMessageContaining("spans the start");
        assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
      }
    }
  }

  @Test
  void writeAfterReadSeesConcurrentCommit() throws Exception {
    wrapped.runInTransaction(
        wrapped.beginTransaction(),
        connection -> {
          connection.setAutoCommit(false);
          assertThat(queryString(connection, "SELECT quantity FROM stock WHERE id = 2"))
              .isEqualTo("20");
          database.execute("UPDATE stock SET quantity = 31 WHERE id = 3");
          executeSql(connection, "UPDATE stock SET quantity = quantity + 1 WHERE id = 1");
          connection.commit();
        });

    assertThat(database.queryRows("SELECT quantity FROM stock ORDER BY id"))
        .containsExactly("11", "20", "31");
  }

  @Test
  void streamsAndReusedArraysAreBoundAsTheyWereSet() throws Exception {
    database.execute(
        "CREATE TABLE label (id INT PRIMARY KEY, image "
            + chooseSql("BLOB", "BYTEA", "BLOB")
            + ", name TEXT)");
    byte[] image = {1};
    wrapped.runInTransaction(
        wrapped.beginTransaction(),
        connection -> {
          try (PreparedStatement insert =
              connection.prepareStatement("INSERT INTO label VALUES (?, ?, ?)")) {
            insert.setInt(1, 1);
            insert.setBytes(2, image);
            insert.setCharacterStream(3, new StringReader("fragile"), 7);
            insert.addBatch();
            image[0] = 2;
            insert.setInt(1, 2);
            insert.setBinaryStream(2, new ByteArrayInputStream(image), 1);
            insert.addBatch();
            assertThat(insert.executeBatch()).containsExactly(1, 1);
          }
          try (Statement query = connection.createStatement();
              ResultSet rows = query.executeQuery("SELECT image, name FROM label ORDER BY id")) {
            for (int expected = 1; expected <= 2; expected++) {
              assertThat(rows.next()).isTrue();
              assertThat(rows.getBytes(1)).containsExactly(expected);
              assertThat(rows.getString(2)).isEqualTo("fragile");
            }
          }
          // This failure rolls the global transaction back, so it comes last.
          try (PreparedStatement delete =
              connection.prepareStatement("DELETE FROM label WHERE id = ?")) {
            delete.setInt(1, 1);
            delete.clearParameters();
            assertThatThrownBy(delete::executeUpdate).hasMessage("Parameter 1 is not set");
          }
        });
  }

  @Test
  void strictModeRefusesLocalWritesExceptToExcludedTables() throws Exception {
    database.execute("CREATE TABLE audit (id INT PRIMARY KEY)");
    DataSourceOptions options = DataSourceOptions.builder().excludeTable("AUDIT").build();
    try (ServiceInstance instance =
            new ServiceInstance(database, pool -> {}, options, options.isStrict());
        Connection connection = instance.getDataSource().getConnection()) {
      assertThatThrownBy(() -> executeSql(connection, UPDATE)).hasMessageContaining("strict mode");
      try (GlobalTransaction ignored = instance.getClient().begin(TestCluster.TIMEOUT)) {
        assertThatThrownBy(() -> executeSql(connection, "DELETE FROM audit"))
            .hasMessageContaining("excluded");
      }
      instance.getClient().abort();
      executeSql(connection, "INSERT INTO audit VALUES (1)");
    }
    assertThat(database.queryRows("SELECT id FROM audit")).containsExactly("1");
  }

  @Test
  @ProvisionalReads
  void localWriteFailsWithoutCoordinator() throws Exception {
    wrapped.getInstance().getClient().abort();
    try (Connection connection = dataSource.getConnection()) {
      assertThatThrownBy(() -> executeSql(connection, UPDATE)).isInstanceOf(SQLException.class);
      assertThat(queryString(connection, "SELECT sum(quantity) FROM stock")).isEqualTo("60");
    }
  }

  @Test
  void poolOfTwoServesRollbacksAndSchemaChanges() throws Exception {
    wrapped.getInstance().close();
    try (ServiceInstance instance =
        new ServiceInstance(
            database,
            pool -> {
              pool.setMaximumPoolSize(2);
              pool.setAutoCommit(false);
            },
            DataSourceOptions.DEFAULTS)) {
      for (int index = 0; index < 50; index++) {
        try (Connection connection = instance.getDataSource().getConnection()) {
          executeSql(connection, "CREATE TABLE IF NOT EXISTS audit (id INT PRIMARY KEY)");
          connection.commit();
          try (GlobalTransaction ignored = instance.getClient().begin(TestCluster.TIMEOUT)) {
            executeSql(connection, "UPDATE stock SET quantity = quantity + 1 WHERE depot = 2");
            connection.commit();
          }
        }
      }
      wrapped.waitUntilSettled();
      assertThat(instance.getPool().getHikariPoolMXBean().getActiveConnections()).isEqualTo(1);
    }
    assertThat(database.queryRows("SELECT sum(quantity) FROM stock")).containsExactly("60");
  }
}
