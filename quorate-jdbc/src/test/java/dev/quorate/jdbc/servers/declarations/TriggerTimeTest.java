package dev.quorate.jdbc.servers.declarations;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An undo restores a modification time that a trigger assigns. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
final class TriggerTimeTest extends EngineTest {
  private static final String UPDATE_SQL = "UPDATE stock SET quantity = quantity - 1";

  @BeforeEach
  @Override
  public void createDatabase() throws Exception {
    database = new ScratchDatabase(engine);
    wrapped =
        new WrappedDatabase(
            database,
            pool -> pool.setConnectionInitSql("SET time_zone = '+05:30'"),
            createOptions().declareTriggersSafe("note"));
  }

  @ParameterizedTest
  @CsvSource({
    "DATETIME, now()",
    "DATETIME(6), now(6)",
    "TIMESTAMP(6), current_timestamp(6)",
    "DATETIME(6), utc_timestamp(6)"
  })
  void undoRestoresTimeOfEachRow(String type, String expression) throws SQLException {
    createTable(type, expression, 250);

    wrapped.assertUndone("stock", UPDATE_SQL, UPDATE_SQL + " WHERE id < 5");
  }

  @Test
  void undoOfDeleteRestoresTimeThatInsertTriggerAssigns() throws SQLException {
    createTable("DATETIME(3)", "now(3)", 3);
    database.execute(
        "CREATE TRIGGER set_insert_time BEFORE INSERT ON stock FOR EACH ROW SET NEW.updated_at = now(3)");

    wrapped.assertUndone("stock", "DELETE FROM stock WHERE id < 3", "UPDATE stock SET id = 9");
  }

  @Test
  void undoRestoresDifferentAutoUpdatedTime() throws SQLException {
    createTable("DATETIME", "now()", 3);
    database.execute(
        "ALTER TABLE stock ADD synced DATETIME DEFAULT '2021-02-03' ON UPDATE CURRENT_TIMESTAMP");

    wrapped.assertUndone("stock", UPDATE_SQL);
  }

  @Test
  void laterUndoOfNullTimeUsesTheServerClock() throws SQLException {
    createTable("DATETIME", "now()", 1);
    wrapped.assertUndone("stock", UPDATE_SQL);
    database.execute("REPLACE INTO stock VALUES (1, 10, NULL)");

    assertUndoStoresCurrentTime();
  }

  @ParameterizedTest
  @CsvSource({"DATETIME, sysdate()", "DATETIME(6), now()"})
  void timeThatTriggerCannotYieldBecomesTimeOfUndo(String type, String expression)
      throws SQLException {
    createTable(type, expression, 1);

    assertUndoStoresCurrentTime();
  }

  @Test
  void timeOutsideRangeOfSessionTimeBecomesTimeOfUndo() throws SQLException {
    createTable("DATETIME", "now()", 1);
    database.execute("REPLACE INTO stock VALUES (1, 10, '9999-01-01')");

    assertUndoStoresCurrentTime();
  }

  @Test
  void undoRestoresConditionalTimeBesideUnconditionalOne() throws SQLException {
    createTable("DATETIME", "now()", 3);
    database.execute(
        "ALTER TABLE stock ADD edited_at DATETIME DEFAULT '2019-02-03' AFTER quantity",
        "CREATE TRIGGER set_edit_time BEFORE UPDATE ON stock FOR EACH ROW IF NEW.quantity <> OLD.quantity THEN SET NEW.edited_at = now(); END IF");

    wrapped.assertUndone("stock", UPDATE_SQL);
  }

  @Test
  void unrestorableTimeAffectsNoOtherRow() throws SQLException {
    createTable("DATETIME(6)", "now()", 1);
    database.execute("INSERT INTO stock VALUES (2, 10, '2020-01-01'), (3, 10, '9999-01-01')");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, UPDATE_SQL);

    wrapped.rollBack(transaction);

    assertThat(database.queryRows("SELECT id FROM stock WHERE updated_at = '2020-01-01'"))
        .containsExactly("2");
  }

  @Test
  void undoRestoresTimeBesideSafeTriggerOfOtherTable() throws SQLException {
    createTable("DATETIME", "now()", 3);
    database.execute(
        "CREATE TABLE note (id INT PRIMARY KEY)",
        "CREATE TABLE audit (id INT)",
        "CREATE TRIGGER insert_audit AFTER INSERT ON note FOR EACH ROW INSERT INTO audit VALUES (NEW.id)");

    wrapped.assertUndone("stock", UPDATE_SQL, "INSERT INTO note VALUES (1)");
  }

  private void assertUndoStoresCurrentTime() throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, UPDATE_SQL);
    wrapped.rollBack(transaction);

    assertThat(
            database.queryRows(
                "SELECT quantity FROM stock WHERE abs(datediff(updated_at, now())) < 2"))
        .containsExactly("10");
  }

  private void createTable(String type, String expression, int rowCount) throws SQLException {
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, updated_at " + type + " NULL)",
        IntStream.rangeClosed(1, rowCount)
            .mapToObj(
                id ->
                    "(%s, 10, '2020-01-01' + INTERVAL %s MICROSECOND)"
                        .formatted(id, id * 700_000_123_457L))
            .collect(Collectors.joining(", ", "INSERT INTO stock VALUES ", "")),
        "CREATE TRIGGER set_time BEFORE UPDATE ON stock FOR EACH ROW SET NEW.updated_at = "
            + expression);
  }
}
