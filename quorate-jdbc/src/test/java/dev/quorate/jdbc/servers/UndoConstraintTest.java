package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.internal.dialect.support.Queries.executeSql;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.sql.SQLException;
import java.util.List;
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
      if (engine == Engine.SQLITE) {
        wrapped.assertRefused("line", sql, "had no parent");
      } else {
        wrapped.assertUndone(TABLES, connection -> executeSql(connection, sql));
      }
    }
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
