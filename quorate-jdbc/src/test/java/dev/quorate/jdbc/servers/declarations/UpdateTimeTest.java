package dev.quorate.jdbc.servers.declarations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A branch assigns the {@code ON UPDATE} time that the server would have. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
final class UpdateTimeTest extends EngineTest {
  private static final List<String> UPDATES =
      List.of(
          "UPDATE %s SET quantity = quantity - 1 WHERE id = 1",
          "UPDATE %s SET quantity = quantity - 1 WHERE sku = 'a' AND quantity > 0",
          "UPDATE %s SET quantity = 5 WHERE id = 1 AND quantity < 0",
          "UPDATE %s SET quantity = 10 WHERE id = 1",
          "UPDATE %s SET quantity = 10",
          "UPDATE %s SET quantity = quantity + 1",
          "UPDATE /*+ SET_VAR(time_zone = '+01:00') */ %s SET quantity = 5 WHERE id = 1",
          "UPDATE /*+ set_var(timestamp = 1600000000) */ %s SET quantity = 5 WHERE id = 1",
          "UPDATE %s SET quantity = 5, updated_at = updated_at WHERE id = 1");

  @ParameterizedTest
  @ValueSource(strings = {"TIMESTAMP(0)", "TIMESTAMP(3)", "DATETIME(0)", "DATETIME(6)"})
  void branchStoresTheTimesOfTheDriverAndIsUndone(String type) throws Exception {
    createTable("item", type);
    createTable("twin", type);
    List<String> initialRows = database.dumpTable("item");
    String clockSql = "SET timestamp = 1700000000.987654, time_zone = '+05:30'";

    try (Connection bare = database.createDataSource("").getConnection()) {
      executeSql(bare, clockSql);
      for (String update : UPDATES) {
        executeSql(bare, "DELETE FROM twin");
        executeSql(bare, "INSERT INTO twin SELECT * FROM item");
        executeSql(bare, update.formatted("twin"));
        GlobalTransaction transaction = wrapped.beginTransaction();
        wrapped.runInTransaction(
            transaction,
            connection -> {
              executeSql(connection, clockSql);
              executeSql(connection, update.formatted("item"));
            });

        assertThat(database.dumpTable("item")).as(update).isEqualTo(database.dumpTable("twin"));
        wrapped.rollBack(transaction);
        assertThat(database.dumpTable("item")).as(update).isEqualTo(initialRows);
      }
    }
  }

  private void createTable(String name, String type) throws SQLException {
    String now = "CURRENT_TIMESTAMP" + type.substring(type.indexOf('('));
    database.execute(
        """
        CREATE TABLE %s (id INT PRIMARY KEY, sku VARCHAR(8) UNIQUE, quantity INT,
          updated_at %s NOT NULL DEFAULT '2020-01-01 00:00:00' ON UPDATE %s)
        """
            .formatted(name, type, now),
        "INSERT INTO %s (id, sku, quantity) VALUES (1, 'a', 10), (2, 'b', 20)".formatted(name));
  }
}
