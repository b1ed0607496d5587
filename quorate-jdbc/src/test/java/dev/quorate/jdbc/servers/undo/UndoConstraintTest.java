package dev.quorate.jdbc.servers.undo;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes whose plain reversal violates a constraint are undone exactly, or refused. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class UndoConstraintTest extends EngineTest {
  private static final List<String> TABLES = List.of("purchase", "line");

  @ParameterizedTest
  @ValueSource(strings = {"NO ACTION", "RESTRICT", "CASCADE", "SET NULL"})
  void childrenThatPrecedeTheirParentAreUndone(String deleteAction) throws Exception {
    createTables(deleteAction, false);
    assertBranchUndone(
        chooseSql("SELECT 1", "SET CONSTRAINTS ALL DEFERRED", "SET foreign_key_checks = 0"),
        "INSERT INTO line VALUES (2, 7)",
        "UPDATE line SET purchase_id = 7 WHERE id = 1",
        "INSERT INTO purchase VALUES (7)");
  }

  @Test
  void parentThatIsDeletedBeforeItsChildrenIsRestored() throws Exception {
    createTables("NO ACTION", false);
    String relaxation =
        chooseSql(
            "SELECT 1",
            "SET CONSTRAINTS ALL DEFERRED",
            "SET foreign_key_checks = 0, unique_checks = 0");
    assertBranchUndone(relaxation, "DELETE FROM purchase", "DELETE FROM line");
    assertBranchUndone(relaxation, "DELETE FROM purchase", "INSERT INTO purchase VALUES (1), (2)");
  }

  @Test
  void writesWithoutForeignKeyChecksAreUndone() throws Exception {
    createTables(engine == Engine.SQLITE ? "NO ACTION" : "CASCADE", false);
    String relaxation =
        chooseSql(
            "SELECT 1", "SET session_replication_role = replica", "SET foreign_key_checks = 0");
    if (engine == Engine.POSTGRESQL) {
      database.execute("ALTER TABLE line ALTER CONSTRAINT line_purchase NOT DEFERRABLE");
    }
    assertBranchUndone(relaxation, "DELETE FROM purchase", "DELETE FROM line");
    assertBranchUndone(
        relaxation, "INSERT INTO line VALUES (2, 7)", "INSERT INTO purchase VALUES (7)");
    assertBranchUndone(relaxation, "DELETE FROM purchase", "INSERT INTO purchase VALUES (1), (2)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NO ACTION", "CASCADE"})
  void repairOfOrphanIsUndoneOrRefused(String deleteAction) throws Exception {
    createTables(deleteAction, true);
    for (String sql :
        List.of(
            "DELETE FROM line",
            "UPDATE line SET purchase_id = 1",
            "INSERT INTO purchase VALUES (99)")) {
      assertUndoneOrRefused(sql);
    }
  }

  @Test
  void repairOfOrphanUnderValidatedKeyIsUndone() throws Exception {
    createTables("CASCADE", false);
    insertOrphan(99);

    assertUndoneOrRefused("DELETE FROM line");
    assertUndoneOrRefused("UPDATE line SET purchase_id = 1");
    assertUndoneOrRefused("INSERT INTO purchase VALUES (99)");
    assertUndoneOrRefused("INSERT INTO purchase VALUES (98), (99)");
  }

  @Test
  void generatedKeyThatAdoptsOrphanOfLargeTableIsUndoneOrRefused() throws Exception {
    createTables("CASCADE", false);
    database.execute(
        "CREATE INDEX line_index ON line (purchase_id)",
        chooseSql("SELECT 1", "SELECT setval('purchase_id_seq', 1)", "SELECT 1"),
        IntStream.range(10, 500)
            .mapToObj(id -> "(" + id + ", 1)")
            .collect(Collectors.joining(", ", "INSERT INTO line VALUES ", "")),
        "ALTER TABLE purchase ADD total INT");
    insertOrphan(3);
    String insert = "INSERT INTO purchase (total) VALUES (5)";
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, insert);
    transaction.commit();

    assertUndoneOrRefused(insert);
  }

  @Test
  void orphansAreToldFromChildrenThatATriggerInserted() throws Exception {
    createTables("NO ACTION", true);
    createTrigger("add_line", "AFTER INSERT", "INSERT INTO line VALUES (NEW.id + 100, NEW.id)");
    createTrigger("remove_line", "BEFORE DELETE", "DELETE FROM line WHERE id = OLD.id + 100");

    assertBranchUndone("INSERT INTO purchase VALUES (7)");
    assertUndoneOrRefused("INSERT INTO purchase VALUES (99)");
  }

  @Test
  void writeToRowThatViolatesCheckIsRefused() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL || engine == Engine.MARIADB, "validates existing rows");
    createStock();
    wrapped.assertUndone("stock", "DELETE FROM stock WHERE id = 1");
    database.execute(
        chooseSql("SELECT 1", "SET check_constraint_checks = 0"),
        "ALTER TABLE stock ADD CHECK (quantity > 15)" + chooseSql(" NOT VALID", ""));

    wrapped.assertRefused("stock", "DELETE FROM stock WHERE id = 1", "violates");
    wrapped.assertRefused("stock", "UPDATE stock SET quantity = 16", "violates");
    wrapped.assertUndone("stock", "DELETE FROM stock WHERE id = 2");
  }

  @Override
  public DataSourceOptions.Builder createOptions() {
    return DataSourceOptions.builder().declareTriggersSafe("purchase");
  }

  private void createTrigger(String name, String event, String body) throws SQLException {
    String prefix = "CREATE TRIGGER " + name + " " + event + " ON purchase FOR EACH ROW ";
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE FUNCTION %s() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN OLD; END'"
              .formatted(name, body),
          prefix + "EXECUTE FUNCTION " + name + "()",
          "ALTER TABLE purchase ENABLE ALWAYS TRIGGER " + name);
    } else {
      database.execute(prefix + "BEGIN " + body + "; END");
    }
  }

  private void insertOrphan(int purchaseId) throws SQLException {
    database.execute(
        chooseSql(
            "SELECT 1", "SET session_replication_role = replica", "SET foreign_key_checks = 0"),
        "INSERT INTO line VALUES (9, " + purchaseId + ")");
  }

  private void assertUndoneOrRefused(String sql) throws SQLException {
    if (engine == Engine.SQLITE) {
      wrapped.assertRefused("line", sql, "had no parent");
    } else {
      wrapped.assertUndone(TABLES, connection -> executeSql(connection, sql));
    }
  }

  private void assertBranchUndone(String... statements) throws SQLException {
    wrapped.assertUndone(
        TABLES,
        connection -> {
          connection.setAutoCommit(false);
          for (String sql : statements) {
            executeSql(connection, sql);
          }
          connection.commit();
        });
  }

  private void createTables(String deleteAction, boolean hasOrphan) throws SQLException {
    String foreignKey =
        "CONSTRAINT line_purchase FOREIGN KEY (purchase_id) REFERENCES purchase (id) ON DELETE "
            + deleteAction;
    database.execute(
        chooseSql("PRAGMA foreign_keys = OFF", "SELECT 1", "SET foreign_key_checks = 0"),
        "CREATE TABLE purchase (id "
            + chooseSql("INTEGER", "SERIAL", "INT AUTO_INCREMENT")
            + " PRIMARY KEY)",
        "CREATE TABLE line (id INT PRIMARY KEY, purchase_id INT"
            + chooseSql(
                ", " + foreignKey + " DEFERRABLE INITIALLY DEFERRED)",
                ")",
                ", " + foreignKey + ")"),
        "INSERT INTO purchase VALUES (1)",
        "INSERT INTO line VALUES (1, 1)" + (hasOrphan ? ", (9, 99)" : ""));
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "ALTER TABLE line ADD " + foreignKey + (hasOrphan ? " NOT VALID" : " DEFERRABLE"));
    }
  }
}
