package dev.quorate.jdbc.servers.declarations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A SQLite trigger that stores the current time in its own row needs no declaration. */
@EnumSource(names = "SQLITE")
final class SqliteModificationTimeTest extends EngineTest {
  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("item", "quantity", 0);
  }

  @BeforeEach
  void createTable() throws SQLException {
    database.execute(
        "CREATE TABLE item (sku TEXT PRIMARY KEY, quantity INT, name TEXT, created_at TEXT, updated_at TEXT)",
        "INSERT INTO item VALUES ('a', 10, 'x', '2020', '2020'), ('b', 20, 'x', '2020', '2020')",
        "CREATE TRIGGER set_creation_time AFTER INSERT ON item BEGIN UPDATE item SET created_at = datetime('now') WHERE rowid = NEW.rowid; END");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "BEGIN UPDATE item SET updated_at = CURRENT_TIMESTAMP WHERE rowid = NEW.rowid; END",
        "FOR EACH ROW BEGIN UPDATE `item` SET `updated_at` = strftime('%Y-%m-%d %H:%M:%f', 'now') WHERE item.sku = old.sku; END",
        "WHEN (NEW.updated_at IS OLD.updated_at) BEGIN UPDATE item SET updated_at = datetime('now', 'localtime') WHERE sku = NEW.sku; END",
        "WHEN NEW.updated_at <= OLD.updated_at BEGIN UPDATE item SET updated_at = unixepoch() WHERE sku == NEW.sku; END"
      })
  void undoRestoresEveryOtherColumn(String definition) throws SQLException {
    database.execute("CREATE TRIGGER set_time AFTER UPDATE ON item " + definition);
    String debit = "UPDATE item SET quantity = quantity - 1 WHERE sku = 'a'";
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(
        transaction,
        "UPDATE item SET name = 'y', updated_at = '2021' WHERE sku = 'a'",
        "UPDATE item SET name = 'z'",
        debit,
        "INSERT INTO item (sku) VALUES ('a'), ('c') ON CONFLICT (sku) DO UPDATE SET name = 'w'",
        "INSERT INTO item (sku) VALUES ('d')",
        "DELETE FROM item WHERE sku = 'b'");
    wrapped.rollBack(transaction);
    wrapped.assertDoesNotWait(debit, debit);
    wrapped.assertDoesNotWait(
        "UPDATE item SET name = 'y' WHERE sku = 'a'", "UPDATE item SET name = 'y' WHERE sku = 'b'");

    assertThat(database.queryRows("SELECT sku, quantity, name, created_at FROM item ORDER BY sku"))
        .containsExactly("a,10,x,2020", "b,20,x,2020");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "updated_at = CURRENT_TIMESTAMP",
        "updated_at = CURRENT_TIMESTAMP WHERE name = NEW.name",
        "updated_at = CURRENT_TIMESTAMP WHERE OLD.sku = NEW.sku",
        "updated_at = CURRENT_TIMESTAMP WHERE sku = NEW.sku OR quantity > 0",
        "updated_at = CURRENT_TIMESTAMP WHERE sku = NEW.sku AND quantity = 0",
        "updated_at = datetime('now', '+1 day') WHERE sku = NEW.sku",
        "updated_at = CURRENT_TIMESTAMP, name = name || 'x' WHERE sku = NEW.sku",
        "updated_at = CURRENT_TIMESTAMP WHERE sku = NEW.sku; DELETE FROM item WHERE sku = 'b'"
      })
  void triggerThatDoesMoreIsRefused(String clauses) throws SQLException {
    database.execute(
        "CREATE TRIGGER set_time AFTER UPDATE ON item BEGIN UPDATE item SET " + clauses + "; END");

    wrapped.assertRefused("item", "UPDATE item SET name = 'y' WHERE sku = 'a'", "set_time");
  }
}
