package dev.quorate.jdbc.servers.undo;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** No undo is parked because instances or resources differ in what they know. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class DifferingInstancesTest extends EngineTest {
  @Test
  void eachBranchIsUndoneInItsOwnTimeZone() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL);
    database.execute(
        "CREATE TABLE sale (id INT PRIMARY KEY, amount INT, sold_at TIMESTAMPTZ, day DATE, CHECK (CAST(sold_at AS DATE) = day))");
    GlobalTransaction transaction = wrapped.beginTransaction();
    List<String> zones = List.of("America/New_York", "Asia/Tokyo");
    for (int id = 0; id < zones.size(); id++) {
      String zoneSql = "SET TIME ZONE '" + zones.get(id) + "'";
      database.execute(
          zoneSql,
          "INSERT INTO sale SELECT %s, 10, t, CAST(t AS DATE) FROM CAST('2024-01-01 20:00+00' AS TIMESTAMPTZ) t"
              .formatted(id));
      try (ServiceInstance instance =
          new ServiceInstance(
              database,
              pool -> pool.setConnectionInitSql(zoneSql),
              DataSourceOptions.builder().build())) {
        executeInInstance(instance, transaction, "UPDATE sale SET amount = 7 WHERE id = " + id);
      }
    }

    wrapped.rollBack(transaction);

    assertThat(database.queryRows("SELECT amount FROM sale")).containsExactly("10", "10");
  }

  @Test
  void undoUsesTheTriggerDeclarationOfTheWriter() throws SQLException {
    createStock();
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE FUNCTION count_update() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.depot := OLD.depot + 1; RETURN NEW; END $$");
    }
    database.execute(
        "CREATE TRIGGER count_update BEFORE UPDATE ON stock FOR EACH ROW "
            + chooseSql("EXECUTE FUNCTION count_update()", "SET NEW.depot = OLD.depot + 1"));
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (ServiceInstance writer =
        new ServiceInstance(
            database,
            pool -> {},
            DataSourceOptions.builder().declareTriggersSafe("stock").build())) {
      executeInInstance(writer, transaction, "UPDATE stock SET quantity = 7 WHERE id = 1");
    }

    wrapped.rollBack(transaction);

    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("10");
  }

  @Test
  void writeIsRefusedIfItsUndoDependsOnARowOfAnotherResource() throws Exception {
    createStock();
    try (WrappedDatabase orders = new WrappedDatabase(engine)) {
      orders
          .getDatabase()
          .execute(
              "CREATE TABLE purchase (id INT PRIMARY KEY, amount INT, stock_id INT, FOREIGN KEY (stock_id) REFERENCES %s.stock (id))"
                  .formatted(database.getName()),
              "INSERT INTO purchase VALUES (1, 1, 1)");

      wrapped.assertRefused("stock", "INSERT INTO stock VALUES (4, 1, 1)", "another resource");
      orders.assertRefused("purchase", "DELETE FROM purchase WHERE id = 1", "another resource");
      orders.assertRefused("purchase", "UPDATE purchase SET stock_id = 2", "another resource");
      orders.assertUndone(
          "purchase", "UPDATE purchase SET amount = 2", "INSERT INTO purchase VALUES (2, 1, 1)");
      wrapped.assertUndone("stock", "UPDATE stock SET quantity = 0");
    }
  }

  private static void executeInInstance(
      ServiceInstance instance, GlobalTransaction transaction, String sql) throws SQLException {
    try (TransactionContext.Scope ignored = transaction.getContext().bind();
        Connection connection = instance.getDataSource().getConnection()) {
      executeSql(connection, sql);
    }
  }
}
