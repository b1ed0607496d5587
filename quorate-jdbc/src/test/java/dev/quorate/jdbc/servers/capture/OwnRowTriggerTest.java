package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A trigger that only assigns columns of its own row needs no declaration. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
class OwnRowTriggerTest extends EngineTest {
  @BeforeEach
  void createTable() throws SQLException {
    createStock();
  }

  @Test
  void writeWhoseUndoWouldChangeColumnIsRefused() throws SQLException {
    createTrigger(
        "IF (NEW.quantity <> OLD.quantity) THEN SET NEW.depot = abs(OLD.depot) + 1; END IF;");
    wrapped.assertRefused(
        "stock", "UPDATE stock SET quantity = 1 WHERE id = 1", "would not restore [depot]");
    wrapped.assertUndone(
        "stock", "INSERT INTO stock VALUES (4, 0, 0)", "DELETE FROM stock WHERE id = 2");
  }

  @Test
  void undoRestoresEveryOtherColumn() throws SQLException {
    database.execute(
        "ALTER TABLE stock ADD updated_at TIMESTAMP NULL", "UPDATE stock SET depot = quantity + 1");
    createTrigger(
        "SET NEW.updated_at = now(); IF (NEW.quantity <> OLD.quantity) THEN SET NEW.depot = abs(NEW.quantity) + 1; END IF;");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(
        transaction,
        "UPDATE stock SET quantity = 1 WHERE id = 1",
        "UPDATE stock SET quantity = quantity + 1",
        "INSERT INTO stock VALUES (4, 0, 1, NULL)",
        "UPDATE stock SET quantity = 9 WHERE id = 4",
        "DELETE FROM stock WHERE id = 2");
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT id, quantity, depot FROM stock ORDER BY id"))
        .containsExactly("1,10,11", "2,20,21", "3,30,31");
  }

  @Test
  void undoRestoresCreationTimeThatInsertAssigns() throws SQLException {
    database.execute(
        "ALTER TABLE stock ADD created_at TIMESTAMP NULL, ADD updated_at TIMESTAMP NULL",
        "UPDATE stock SET created_at = '2020-01-02 03:04:05'");
    if (engine == Engine.POSTGRESQL) {
      createTrigger(
          "IF TG_OP = 'INSERT' THEN NEW.created_at := now(); END IF; NEW.updated_at := now();");
    } else {
      createTrigger("SET NEW.updated_at = now();");
    }
    database.execute(
        "CREATE TRIGGER set_creation_time BEFORE INSERT ON stock FOR EACH ROW "
            + chooseSql("EXECUTE FUNCTION touch()", "SET NEW.created_at = now()"));
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(
        transaction,
        "UPDATE stock SET quantity = 1 WHERE id = 1",
        "INSERT INTO stock (id, quantity, depot) VALUES (4, 0, 1)",
        "DELETE FROM stock WHERE id = 2");
    wrapped.rollBack(transaction);
    assertThat(
            database.queryRows(
                "SELECT id, quantity, EXTRACT(YEAR FROM created_at) FROM stock ORDER BY id"))
        .containsExactly("1,10,2020", "2,20,2020", "3,30,2020");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET NEW.id = OLD.id + 10;",
        "SET NEW.depot = get_depot();",
        "SET NEW.depot = length(CURRENT_USER);",
        "SET NEW.depot = (SELECT max(n) FROM audit);",
        "INSERT INTO audit VALUES (1);",
        "IF NEW.quantity > OLD.quantity THEN SIGNAL SQLSTATE '45000'; END IF;"
      })
  void triggerThatDoesMoreIsRefused(String statements) throws SQLException {
    database.execute(
        "CREATE TABLE audit (n INT)",
        "CREATE FUNCTION get_depot() RETURNS INT " + chooseSql("RETURN 1", "NO SQL RETURN 1"));
    createTrigger(statements);
    wrapped.assertRefused(
        "stock", "UPDATE stock SET quantity = 1 WHERE id = 1", "not declared safe");
  }

  @Test
  void creationTimeIsRestoredBesideDeterministicUpdateTrigger() throws SQLException {
    createCreationTimeTrigger("SET NEW.depot = abs(NEW.quantity);");

    wrapped.assertUndone(
        "stock",
        "UPDATE stock SET quantity = 1 WHERE id = 1",
        "INSERT INTO stock (id, quantity, depot) VALUES (4, 0, 0)",
        "DELETE FROM stock WHERE id = 2");
  }

  /**
   * Today the undo of the delete needs no update. Tomorrow it needs one, which the trigger changes.
   */
  @ParameterizedTest
  @ValueSource(strings = {"SET NEW.depot = OLD.depot + 1;", "SET NEW.created_on = OLD.created_on;"})
  void deleteWhoseUndoWouldLaterBeInexactIsRefused(String updateStatements) throws SQLException {
    createCreationTimeTrigger(updateStatements);
    database.execute("INSERT INTO stock (id, quantity, depot) VALUES (4, 0, 0)");

    wrapped.assertRefused("stock", "DELETE FROM stock WHERE id = 4", "not declared safe");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SET NEW.ts = CURRENT_TIMESTAMP;",
        "IF NEW.quantity <> OLD.quantity THEN SET NEW.mtime = now(); SET NEW.edited_at = now(); END IF; SET NEW.ts = now();"
      })
  void modificationTimeOfAnyNameIsAccepted(String statements) throws SQLException {
    database.execute(
        "ALTER TABLE stock ADD ts TIMESTAMP NULL, ADD mtime TIMESTAMP NULL, ADD edited_at TIMESTAMP NULL");
    createTrigger(statements);
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = 1", "DELETE FROM stock WHERE id = 2");

    wrapped.rollBack(transaction);

    assertThat(database.queryRows("SELECT quantity FROM stock ORDER BY id"))
        .containsExactly("10", "20", "30");
  }

  @Test
  void timeOfAnEventIsNoModificationTime() throws SQLException {
    String update = "UPDATE stock SET quantity = 0 WHERE id = 1";
    database.execute("ALTER TABLE stock ADD sold_out_at TIMESTAMP NULL");
    createTrigger("IF NEW.quantity = 0 THEN SET NEW.sold_out_at = now(); END IF;");
    wrapped.assertRefused("stock", update, "not declared safe");

    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE OR REPLACE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.sold_out_at := now(); RETURN NEW; END $$",
          "CREATE OR REPLACE TRIGGER touch BEFORE UPDATE ON stock FOR EACH ROW WHEN (NEW.quantity = 0) EXECUTE FUNCTION touch()");
      wrapped.assertRefused("stock", update, "not declared safe");
    }
  }

  private void createCreationTimeTrigger(String updateStatements) throws SQLException {
    database.execute(
        "ALTER TABLE stock ADD created_on DATE",
        "UPDATE stock SET created_on = '2020-01-02', depot = quantity");
    createTrigger(
        chooseSql(
                "IF TG_OP = 'INSERT' THEN NEW.created_on := CURRENT_DATE; RETURN NEW; END IF; ", "")
            + updateStatements);
    database.execute(
        "CREATE TRIGGER set_creation_time BEFORE INSERT ON stock FOR EACH ROW "
            + chooseSql("EXECUTE FUNCTION touch()", "SET NEW.created_on = CURRENT_DATE"));
  }

  private void createTrigger(String mysqlStatements) throws SQLException {
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE FUNCTION touch() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s RETURN NEW; END $$"
              .formatted(mysqlStatements.replace("SET ", "").replace("SIGNAL", "RAISE")));
    }
    database.execute(
        "CREATE TRIGGER touch BEFORE UPDATE ON stock FOR EACH ROW "
            + chooseSql("EXECUTE FUNCTION touch()", "BEGIN " + mysqlStatements + " END"));
  }
}
