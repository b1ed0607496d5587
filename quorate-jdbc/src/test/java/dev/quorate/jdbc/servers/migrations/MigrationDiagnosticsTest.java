package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.proxy.MigrationConnection;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A migration reads the diagnostics of its own previous statement. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
final class MigrationDiagnosticsTest extends EngineTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void guardKeepsRowCountAndFoundRows(boolean isAutoCommit) throws SQLException {
    List<String> expected =
        runMigration(database.createDataSource("").getConnection(), isAutoCommit);
    database.execute("DROP TABLE stock, total");

    assertThat(runMigration(openMigrationConnection(Duration.ofSeconds(30)), isAutoCommit))
        .startsWith("2")
        .isEqualTo(expected);
  }

  /** Returns the stored counts, and closes {@code connection}. */
  private List<String> runMigration(Connection connection, boolean isAutoCommit)
      throws SQLException {
    createStock();
    database.execute("CREATE TABLE total (id INT PRIMARY KEY, amount INT)");

    try (connection) {
      connection.setAutoCommit(isAutoCommit);
      executeSql(connection, "DROP TABLE IF EXISTS obsolete");
      executeSql(connection, "UPDATE stock SET quantity = 0 WHERE depot = 2");
      executeSql(connection, "SET @row_count = ROW_COUNT()");
      executeSql(connection, "INSERT INTO total VALUES (1, @row_count)");
      executeSql(connection, "UPDATE stock SET quantity = 1");
      executeSql(connection, "INSERT INTO total VALUES (2, ROW_COUNT())");
      executeSql(connection, "SELECT SQL_CALC_FOUND_ROWS * FROM stock LIMIT 1");
      executeSql(connection, "INSERT INTO total VALUES (3, FOUND_ROWS())");
      executeSql(connection, "INSERT IGNORE INTO stock VALUES (1, 1, 1)");
      executeSql(connection, "SET @warning_count = @@warning_count");
      executeSql(connection, "INSERT INTO total VALUES (4, @warning_count)");
      executeSql(connection, "UPDATE stock SET quantity = 2");
      executeSql(connection, "CREATE TABLE obsolete AS SELECT ROW_COUNT() AS amount");
      executeSql(connection, "INSERT INTO total SELECT 5, amount FROM obsolete");
      connection.setAutoCommit(true);
    }

    return database.queryRows("SELECT amount FROM total ORDER BY id");
  }

  @Test
  void writeOfRowCountWaitsForUndecidedWriter() throws SQLException {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = 0");

    try (Connection connection = openMigrationConnection(Duration.ofMillis(100))) {
      assertThatThrownBy(() -> executeSql(connection, "UPDATE stock SET quantity = ROW_COUNT()"))
          .hasMessageContaining("could invalidate the undo");
    }
    wrapped.rollBack(transaction);
  }

  private Connection openMigrationConnection(Duration timeout) throws SQLException {
    DataSource pool = database.createDataSource("");
    return MigrationConnection.wrapConnection(
        pool, pool.getConnection(), MigrationConnection.findResourceDialect(pool), timeout);
  }
}
