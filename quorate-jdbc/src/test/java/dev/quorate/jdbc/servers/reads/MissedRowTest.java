package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A write waits for undecided changes of the rows that it depends on but does not lock. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class MissedRowTest extends UndecidedWriteTest {
  private static final String DEBIT = "UPDATE stock SET quantity = 0 WHERE id = 1";
  private static final String INSERT = "INSERT INTO stock VALUES (9, 'z', 90)";

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE stock (id INTEGER PRIMARY KEY, sku VARCHAR(9) NOT NULL UNIQUE,"
            + " quantity INT CHECK (quantity >= 0))");
    resetStock();
  }

  @Test
  void statementWaitsForRowThatUndecidedWriteHides() throws Exception {
    String delete = "DELETE FROM stock WHERE id = 1";
    String debit = "UPDATE stock SET quantity = quantity - 1 WHERE sku = 'a'";
    assertResultAfterUndo(DEBIT, debit + " AND quantity > 0", 1, "9", "20");
    assertResultAfterUndo(delete, debit, 1, "9", "20");
    assertResultAfterUndo(delete, "UPDATE stock SET quantity = 1 WHERE quantity > 0", 2, "1", "1");
    assertResultAfterUndo(DEBIT, "DELETE FROM stock WHERE quantity = 10", 1, "20");
    assertResultAfterUndo("UPDATE stock SET sku = 'x' WHERE id = 1", debit, 1, "9", "20");
  }

  @Test
  void constraintWaitsForUndecidedValue() throws Exception {
    String insert = "INTO stock VALUES (8, 'z', 80)";
    assertResultAfterUndo(INSERT, "INSERT " + insert, 1, "10", "20", "80");
    String skippingInsert =
        chooseSql("INSERT " + insert + " ON CONFLICT DO NOTHING", "INSERT IGNORE " + insert);
    assertResultAfterUndo(INSERT, skippingInsert, 1, "10", "20", "80");
    assertResultAfterUndo(
        DEBIT, "UPDATE stock SET quantity = quantity - 1 WHERE sku = 'a'", 1, "9", "20");
  }

  @Test
  void subqueryWaitsForUndecidedValue() throws Exception {
    assertResultAfterUndo(
        DEBIT,
        "UPDATE stock SET quantity = (SELECT total FROM (SELECT SUM(quantity) AS total FROM stock)"
            + " totals) WHERE id = 2",
        1,
        "10",
        "30");
  }

  @Test
  void caughtConstraintErrorFollowsCommitAndIsReplayed() throws Exception {
    for (Scope scope : Scope.values()) {
      resetStock();
      GlobalTransaction inserter = beginWriter(INSERT);
      GlobalTransaction debtor = beginWriter(DEBIT);
      CompletableFuture<SQLException> violation = new CompletableFuture<>();
      ConnectionAction action =
          connection -> {
            Savepoint savepoint = connection.setSavepoint();
            violation.complete(
                catchSqlFailure(
                    () -> executeSql(connection, "INSERT INTO stock VALUES (8, 'z', 80)")));
            connection.rollback(savepoint);
            executeSql(connection, "UPDATE stock SET quantity = quantity + 1 WHERE id = 1");
          };
      CompletableFuture<Void> reader = startWaiter(scope, inTransaction(action));
      inserter.commit();
      assertThat((Throwable) violation.join()).matches(WrappedDatabase::isConstraintViolation);
      WrappedDatabase.createWait().until(() -> wrapped.readStatus().waiterCount() > 0);
      debtor.rollback();
      reader.join();
      assertThat(readQuantities()).containsExactly("11", "20", "90");
    }
  }

  @Test
  void predicateWaitsOnlyForWritersThatPrecedeIt() throws Exception {
    for (Scope scope : Scope.values()) {
      resetStock();
      GlobalTransaction writer = beginWriter(DEBIT);
      CompletableFuture<Void> reader =
          startWaiter(
              scope,
              connection ->
                  executeSql(connection, "UPDATE stock SET quantity = 2 WHERE quantity = 20"));
      GlobalTransaction later = beginWriter(INSERT);
      writer.commit();
      reader.join();
      wrapped.rollBack(later);
      assertThat(readQuantities()).containsExactly("0", "2");
    }
  }

  @Test
  void localChildWithoutKeyWaitsForUndecidedParent() throws Exception {
    database.execute(
        "CREATE TABLE tag (stock_id INT, FOREIGN KEY (stock_id) REFERENCES stock (id))");
    Throwable failure =
        catchSqlFailure(
            () ->
                runAfterUndo(
                    INSERT,
                    Scope.LOCAL,
                    connection -> executeSql(connection, "INSERT INTO tag VALUES (9)")));
    assertThat(failure).matches(WrappedDatabase::isConstraintViolation);
    assertThat(readQuantities()).containsExactly("10", "20");
  }

  @Test
  void localWriteThroughStoredCodeWaitsForUndecidedRow() throws Exception {
    String credit = "UPDATE stock SET quantity = quantity + 5 WHERE id = 1";
    String trigger = "CREATE TRIGGER received AFTER INSERT ON receipt FOR EACH ROW ";
    database.execute("CREATE TABLE receipt (id INTEGER PRIMARY KEY)");
    List<String> writes =
        List.of(
            "INSERT INTO receipt VALUES (1)",
            credit.replace("stock", "available"),
            "SELECT add_stock()");
    if (engine == Engine.SQLITE) {
      database.execute(trigger + "BEGIN " + credit + "; END");
      writes = writes.subList(0, 1);
    } else if (engine == Engine.POSTGRESQL) {
      String body = " LANGUAGE plpgsql AS $$ BEGIN " + credit + "; RETURN NULL; END $$";
      database.execute(
          "CREATE FUNCTION receive() RETURNS trigger" + body,
          "CREATE FUNCTION add_stock() RETURNS INT" + body,
          trigger + "EXECUTE FUNCTION receive()");
    } else {
      database.execute(
          trigger + credit,
          "CREATE FUNCTION add_stock() RETURNS INT DETERMINISTIC BEGIN "
              + credit
              + "; RETURN 1; END");
    }
    database.execute("CREATE VIEW available AS SELECT * FROM stock");
    for (String write : writes) {
      resetStock();
      runAfterUndo(DEBIT, Scope.LOCAL, connection -> executeSql(connection, write));
      assertThat(readQuantities()).as(write).containsExactly("15", "20");
    }
  }

  @Test
  void upsertWaitsForUndecidedDeletionOfItsFirstConflict() throws Exception {
    String update = " DO UPDATE SET quantity = 7";
    assertResultAfterUndo(
        "DELETE FROM stock WHERE id = 1",
        "INSERT INTO stock VALUES (1, 'b', 0) "
            + chooseSql(
                "ON CONFLICT (id)" + update + " ON CONFLICT (sku)" + update,
                "ON CONFLICT (id)" + update,
                "ON DUPLICATE KEY UPDATE quantity = 7"),
        engine.isMysqlFamily() ? 2 : 1,
        "7",
        "20");
  }

  private void assertResultAfterUndo(
      String undoneSql, String sql, int expectedCount, String... expectedQuantities)
      throws SQLException {
    ConnectionAction write =
        connection -> assertThat(executeUpdate(connection, sql)).as(sql).isEqualTo(expectedCount);
    for (Scope scope : Scope.values()) {
      for (ConnectionAction action : List.of(write, inTransaction(write))) {
        resetStock();
        runAfterUndo(undoneSql, scope, action);
        assertThat(readQuantities()).as("%s: %s", scope, sql).containsExactly(expectedQuantities);
      }
    }
  }

  private void resetStock() throws SQLException {
    database.execute("DELETE FROM stock", "INSERT INTO stock VALUES (1, 'a', 10), (2, 'b', 20)");
  }
}
