package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** What the database does by itself is undone, or the write is refused before it runs. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
class DatabaseEffectTest extends EngineTest {
  @Test
  void generatedColumnsAreNotWritten() throws Exception {
    database.execute(
        "CREATE TABLE line (%s, quantity INT, total INT GENERATED ALWAYS AS (quantity * 3) STORED)"
            .formatted(getGeneratedKeyDefinition()),
        "INSERT INTO line (quantity) VALUES (1), (2)");
    wrapped.assertUndone(
        "line", "UPDATE line SET quantity = 5 WHERE id = 1", "DELETE FROM line WHERE id = 2");
  }

  @Test
  void cascadesAreRestoredAtEveryLevel() throws Exception {
    database.execute(
        "CREATE TABLE purchase (id INT PRIMARY KEY)",
        formatChildTable("line", "purchase", "CASCADE"),
        formatChildTable("line_option", "line", "CASCADE"),
        formatChildTable("review", "line", "SET NULL"),
        "INSERT INTO purchase VALUES (1), (2)",
        "INSERT INTO line VALUES (1, 1), (2, 1), (3, 2)",
        "INSERT INTO line_option VALUES (1, 1), (2, 3)",
        "INSERT INTO review VALUES (1, 2), (2, 3)");
    String delete = "DELETE FROM purchase WHERE id = 1";
    wrapped.assertUndone(
        List.of("purchase", "line", "line_option", "review"),
        connection -> Queries.executeSql(connection, delete));
    wrapped.assertWaits(delete, "INSERT INTO line_option VALUES (1, 3)");
  }

  @Test
  void selfReferencingRowsAreRestoredParentFirst() throws Exception {
    database.execute(
        formatChildTable("category", "category", "CASCADE"),
        "INSERT INTO category VALUES (5, NULL), (3, 5), (9, 3), (1, 9)");
    wrapped.assertUndone("category", "DELETE FROM category WHERE id = 5");
    wrapped.assertUndone("category", "INSERT INTO category VALUES (20, 1), (10, 20), (30, 10)");
  }

  @Test
  void foreignKeysKeepUndoPossible() throws Exception {
    database.execute(
        "CREATE TABLE purchase (id INT PRIMARY KEY)",
        formatChildTable("line", "purchase", "RESTRICT"),
        "INSERT INTO purchase VALUES (1)",
        "INSERT INTO line VALUES (1, 1)");
    wrapped.assertWaits("INSERT INTO purchase VALUES (2)", "INSERT INTO line VALUES (2, 2)");
    wrapped.assertWaits("DELETE FROM line WHERE id = 1", "DELETE FROM purchase WHERE id = 1");
  }

  @Test
  void tableWithTriggerIsRefused() throws Exception {
    createStock();
    database.execute("CREATE TABLE ledger (stock_id INT)");
    String insert = "INSERT INTO ledger VALUES (NEW.id)";
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NEW; END'"
              .formatted(insert));
    }
    database.execute(
        "CREATE TRIGGER audit_stock AFTER UPDATE ON stock FOR EACH ROW "
            + chooseSql("BEGIN " + insert + "; END", "EXECUTE FUNCTION record()", insert));
    wrapped.assertRefused("ledger", "UPDATE stock SET quantity = 0", "audit_stock");
  }

  @Test
  void viewAndTableWithoutPrimaryKeyAreRefused() throws Exception {
    createStock();
    database.execute(
        "CREATE VIEW stock_view AS SELECT * FROM stock", "CREATE TABLE item_seq (next_val BIGINT)");
    wrapped.assertRefused("stock", "UPDATE stock_view SET quantity = 0", "view");
    wrapped.assertRefused("item_seq", "INSERT INTO item_seq VALUES (1)", "primary key");
  }

  @Test
  void columnAddedWhileRunningIsCaptured() throws Exception {
    createStock();
    // Drivers prepare a statement on the server after a few executions.
    for (int execution = 0; execution < 7; execution++) {
      wrapped.assertUndone("stock", "DELETE FROM stock WHERE id = 1");
    }
    database.execute("ALTER TABLE stock ADD note VARCHAR(9)", "UPDATE stock SET note = 'kept'");
    wrapped.assertUndone("stock", "DELETE FROM stock WHERE id = 1");
    wrapped.assertUndone("stock", "INSERT INTO stock (id, note) VALUES (4, 'new')");
    database.execute("ALTER TABLE stock DROP COLUMN depot");
    wrapped.assertUndone("stock", "DELETE FROM stock WHERE id = 1");
  }

  @Test
  void columnAddedBeforeUndoIsLeftAlone() throws Exception {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(
        transaction,
        "UPDATE stock SET quantity = 0 WHERE id = 1",
        "DELETE FROM stock WHERE id = 2");
    database.execute("ALTER TABLE stock ADD note VARCHAR(9) DEFAULT 'none'");
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT * FROM stock ORDER BY id"))
        .containsExactly("1,10,1,none", "2,20,2,none", "3,30,2,none");
  }

  @Test
  void columnDroppedBeforeUndoIsConflict() throws Exception {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = 0, depot = 0 WHERE id = 1");
    database.execute("ALTER TABLE stock DROP COLUMN depot");
    transaction.rollback();
    assertThat(wrapped.waitForConflict()).contains("depot");
    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("0");
  }

  private static String formatChildTable(String name, String parentName, String deleteAction) {
    return """
        CREATE TABLE %s (id INT PRIMARY KEY, parent_id INT,
          FOREIGN KEY (parent_id) REFERENCES %s (id) ON DELETE %s)
        """
        .formatted(name, parentName, deleteAction);
  }
}
