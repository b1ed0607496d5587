package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** pgJDBC queries the catalog for a result's metadata, which must leave no transaction open. */
@EnumSource(value = Engine.class, names = "POSTGRESQL")
final class DriverTransactionTest extends EngineTest {
  private static final String QUERY = "SELECT quantity FROM stock WHERE id = ";

  @Test
  void queryAfterAMetadataCallSeesALaterCommit() throws SQLException {
    createStock();
    try (ServiceInstance instance =
            new ServiceInstance(
                database,
                pool -> {
                  pool.setAutoCommit(false);
                  pool.setTransactionIsolation("TRANSACTION_REPEATABLE_READ");
                },
                DataSourceOptions.builder().build());
        GlobalTransaction transaction = instance.getClient().begin(TestCluster.TIMEOUT);
        Connection connection = instance.getDataSource().getConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(true);
      try (ResultSet rows = statement.executeQuery(QUERY + 1)) {
        assertThat(rows.getMetaData().getColumnTypeName(1)).isEqualTo("int4");
      }
      database.execute("UPDATE stock SET quantity = 25 WHERE id = 2");

      assertThat(queryString(connection, QUERY + 2)).isEqualTo("25");
      transaction.commit();
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void rollbackUndoesWriteOnConnectionThatWasUnwrappedBeforeCommit() throws SQLException {
    createStock();
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      Connection driverConnection = (Connection) connection.unwrap(PGConnection.class);
      connection.commit();
      executeSql(driverConnection, "UPDATE stock SET quantity = 99 WHERE id = 1");
      connection.rollback();
    }
    assertThat(database.queryRows(QUERY + 1)).containsExactly("10");
  }

  @Test
  void rollbackUndoesWriteOnConnectionThatIsUnwrappedAgainAfterCommit() throws SQLException {
    createStock();
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      assertThat(connection.unwrap(PGConnection.class)).isNotNull();
      connection.commit();
      Connection driverConnection = (Connection) connection.unwrap(PGConnection.class);
      executeSql(driverConnection, "UPDATE stock SET quantity = 99 WHERE id = 1");
      connection.rollback();
    }
    assertThat(database.queryRows(QUERY + 1)).containsExactly("10");
  }
}
