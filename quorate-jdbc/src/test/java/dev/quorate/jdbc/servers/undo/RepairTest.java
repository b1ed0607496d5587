package dev.quorate.jdbc.servers.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.core.Resolution;
import dev.quorate.jdbc.internal.phasetwo.RecordRepair;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An operator ends undo records without the service's declarations. */
@EnumSource(names = {"POSTGRESQL", "MARIADB"})
final class RepairTest extends EngineTest {
  private GlobalTransaction transaction;
  private RecordRepair repair;

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .declareTriggersSafe("item")
        .addReservableColumn("stock", "quantity", 0);
  }

  @BeforeEach
  void openRepair() throws SQLException {
    transaction = wrapped.beginTransaction();
    repair = new RecordRepair(database.createDataSource(""), database.getName());
  }

  @AfterEach
  void closeRepair() {
    repair.close();
  }

  @ParameterizedTest
  @CsvSource({"item, 10", "undeclared_item, 3"})
  void rollbackAcceptsOnlyTriggerThatWasDeclaredSafe(String table, String expectedAmount)
      throws SQLException {
    boolean isDeclared = table.equals("item");
    String[] trigger =
        ExactUndoPropertyTest.formatTrigger(engine, table, "UPDATE", "NEW.edits = OLD.edits + 1")
            .toArray(String[]::new);
    database.execute(
        "CREATE TABLE " + table + " (id INT PRIMARY KEY, amount INT, edits INT)",
        "INSERT INTO " + table + " VALUES (1, 10, 0)");
    if (isDeclared) {
      database.execute(trigger);
    }
    wrapped.execute(transaction, "UPDATE " + table + " SET amount = 3");

    if (isDeclared) {
      resolveRecords(Resolution.ROLLBACK);
    } else {
      database.execute(trigger);
      assertThatThrownBy(() -> resolveRecords(Resolution.ROLLBACK)).hasMessageContaining("[edits]");
    }

    assertThat(database.queryRows("SELECT amount FROM " + table)).containsExactly(expectedAmount);
  }

  @Test
  void transactionWithOnlyLocksHasADescription() throws SQLException {
    createStock();
    assertThat(repair.describeChanges(transaction.getId())).isEmpty();
    wrapped.execute(transaction, "SELECT quantity FROM stock WHERE id = 1 FOR UPDATE");

    assertThat(repair.describeChanges(transaction.getId()))
        .containsExactly("The transaction has only locked rows, and has changed none.");
  }

  @Test
  void conflictShowsStoredRowAndTheValueThatRepairsIt() throws SQLException {
    createStock();
    wrapped.execute(
        transaction,
        "UPDATE stock SET quantity = 100 WHERE id = 1",
        "UPDATE stock SET quantity = quantity - 30 WHERE id = 1");
    database.execute("UPDATE stock SET quantity = 5");

    assertThat(String.join("\n", repair.describeConflicts(transaction.getId())))
        .contains(
            "before: {id=1, quantity=10}",
            "after: {id=1, quantity=70}",
            "current: {id=1, quantity=5}");
  }

  @ParameterizedTest
  @CsvSource({
    "'', amount = 3, DELETE FROM note",
    "'', amount = 3, UPDATE note SET amount = 7",
    "PRIMARY KEY, id = 2, DELETE FROM note"
  })
  void restoreDoesNotInsertRowWhoseNewVersionIsMissing(
      String key, String assignment, String outsideWrite) throws SQLException {
    database.execute(
        "CREATE TABLE note (id INT " + key + ", amount INT)", "INSERT INTO note VALUES (1, 10)");
    wrapped.execute(transaction, "UPDATE note SET " + assignment);
    database.execute(outsideWrite);
    List<String> expectedRows = database.queryRows("SELECT * FROM note");
    assertThatThrownBy(() -> resolveRecords(Resolution.ROLLBACK)).hasMessageContaining("outside");

    assertThatThrownBy(() -> resolveRecords(Resolution.RESTORE))
        .hasMessageContaining("Nothing was restored");

    assertThat(database.queryRows("SELECT * FROM note")).isEqualTo(expectedRows);
  }

  private void resolveRecords(Resolution resolution) throws SQLException {
    repair.resolveRecords(transaction.getId(), resolution);
  }
}
