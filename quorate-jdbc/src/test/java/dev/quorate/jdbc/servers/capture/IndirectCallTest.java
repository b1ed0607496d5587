package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A function that may write is refused even where the statement does not name it. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class IndirectCallTest extends EngineTest {
  @Test
  void viewsAndDefaultsThatCallWritingFunctionAreRefused() throws SQLException {
    createStock();
    database.execute(
        formatWritingFunction("take_number"),
        "CREATE VIEW inner_number AS SELECT take_number() AS n",
        "CREATE VIEW outer_number AS SELECT n FROM inner_number",
        "CREATE VIEW depot_view AS SELECT depot FROM stock",
        "CREATE TABLE invoice (id INT PRIMARY KEY, n INT)",
        "INSERT INTO invoice VALUES (1, 0)");
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "ALTER TABLE invoice ALTER n SET DEFAULT take_number()",
          "CREATE DOMAIN receipt_number AS INT DEFAULT take_number()",
          "CREATE TABLE receipt (id receipt_number PRIMARY KEY)");
      String construct = "take_number in a column default";
      wrapped.assertRefused("stock", "INSERT INTO invoice (id) VALUES (2)", construct);
      wrapped.assertRefused("stock", "UPDATE invoice SET n = DEFAULT", construct);
      wrapped.assertRefused("stock", "INSERT INTO receipt DEFAULT VALUES", construct);
    }
    wrapped.assertRefused("stock", "SELECT n FROM outer_number", "take_number in the view");
    wrapped.assertUndone("invoice", "UPDATE invoice SET n = (SELECT max(depot) FROM depot_view)");
  }

  @Test
  void newAndRedefinedFunctionsAndViewsAreRefusedAtOnce() throws SQLException {
    createStock();
    database.execute(
        "CREATE FUNCTION get_number() RETURNS INT "
            + chooseSql("LANGUAGE sql STABLE AS 'SELECT 1'", "NO SQL RETURN 1"),
        "CREATE VIEW depot_view AS SELECT 1 AS n");
    String update = "UPDATE stock SET depot = 9 * get_number() WHERE id = 1";
    wrapped.assertUndone("stock", update, "SELECT n FROM depot_view");
    database.execute("DROP FUNCTION get_number", formatWritingFunction("get_number"));
    wrapped.assertRefused("stock", update, "get_number");

    wrapped.assertUndone("stock", "DELETE FROM stock WHERE id IN (SELECT n FROM depot_view)");
    database.execute(
        formatWritingFunction("take_number"),
        "CREATE OR REPLACE VIEW depot_view AS SELECT take_number() AS n");
    wrapped.assertRefused("stock", "SELECT n FROM depot_view", "take_number in the view");
  }

  @Test
  void functionCreatedAfterSnapshotIsRefused() throws SQLException {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          connection.setAutoCommit(false);
          Queries.executeSql(connection, "SELECT * FROM stock");
          database.execute(formatWritingFunction("take_number"));
          assertThatThrownBy(() -> Queries.executeSql(connection, "SELECT take_number()"))
              .hasMessageContaining("take_number, which may write");
        });
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT sum(quantity) FROM stock")).containsExactly("60");
  }

  /** Another connection looks the view up, and must not queue behind the migration. */
  @Test
  void migrationThatWaitsForReaderOfViewDoesNotBlockIt() throws Exception {
    createStock();
    database.execute("CREATE VIEW depot_view AS SELECT sign(depot) AS n FROM stock");
    String waitersSql =
        chooseSql(
            "SELECT 1 FROM pg_locks WHERE NOT granted",
            "SELECT 1 FROM information_schema.processlist WHERE state LIKE '%metadata lock'");
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection migration = DriverManager.getConnection(database.getUrl())) {
      FutureTask<Boolean> ddl =
          new FutureTask<>(
              () -> migration.createStatement().execute("ALTER TABLE stock ADD note INT"));
      wrapped.runInTransaction(
          transaction,
          connection -> {
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            connection.setAutoCommit(false);
            Queries.executeSql(connection, "SELECT n FROM depot_view");
            new Thread(ddl).start();
            WrappedDatabase.createWait().until(() -> !database.queryRows(waitersSql).isEmpty());

            Queries.executeSql(connection, "SELECT n FROM depot_view");
            connection.commit();
          });
      ddl.get();
    }
    transaction.commit();
  }

  private String formatWritingFunction(String name) {
    return "CREATE FUNCTION "
        + name
        + "() RETURNS INT "
        + chooseSql(
            "LANGUAGE sql AS 'UPDATE stock SET quantity = quantity + 1; SELECT 1'",
            "DETERMINISTIC MODIFIES SQL DATA BEGIN UPDATE stock SET quantity = quantity + 1; RETURN 1; END");
  }
}
