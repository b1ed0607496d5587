package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A write asks for the locks that its parameters do not name after it runs, and before it returns.
 */
@MethodSource("dev.quorate.jdbc.servers.locks.LockingReadTest#listEngines")
final class DeferredLockTest extends UndecidedWriteTest {
  private static final String CREDIT = "UPDATE stock SET quantity = quantity + 5 WHERE sku = 1";

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE stock (" + getGeneratedKeyDefinition() + ", quantity INT, sku INT UNIQUE)",
        "INSERT INTO stock (quantity, sku) VALUES (10, 1), (20, 2), (30, 3)");
  }

  @Test
  void locksAreTakenBeforeTheirStatementReturns() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        inTransaction(
            connection -> {
              executeSql(connection, "INSERT INTO stock (quantity) VALUES (40)");
              queryString(connection, "SELECT quantity FROM stock WHERE id = 1");
              executeSql(connection, CREDIT);
              executeSql(connection, "DELETE FROM stock WHERE sku = 2");
              assertThat(wrapped.readStatus().lockCount()).isGreaterThanOrEqualTo(3);
            }));
    assertThat(wrapped.readStatus().lockCount()).isGreaterThanOrEqualTo(3);
    wrapped.rollBack(transaction);
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  @Test
  void writeByPrimaryKeyWaitsBeforeItRuns() throws Exception {
    String debit = "UPDATE stock SET quantity = quantity - 11 WHERE id = 1 AND quantity >= 11";
    runAfterUndo(
        CREDIT,
        Scope.GLOBAL,
        inTransaction(connection -> assertThat(executeUpdate(connection, debit)).isZero()));
  }

  @Test
  void insertWhoseCountDependsOnExistingRowWaitsBeforeItReturns() throws Exception {
    database.execute(
        "CREATE TABLE tally (name VARCHAR(9) PRIMARY KEY, quantity INT)",
        "INSERT INTO tally VALUES ('a', 1)");
    String insert = " INTO tally VALUES ('a', 7)";
    for (String sql :
        List.of(
            chooseSql("INSERT" + insert + " ON CONFLICT DO NOTHING", "INSERT IGNORE" + insert),
            "INSERT"
                + insert
                + chooseSql(" ON CONFLICT (name) DO UPDATE SET", " ON DUPLICATE KEY UPDATE")
                + " quantity = 11")) {
      runAfterUndo(
          "DELETE FROM tally",
          Scope.GLOBAL,
          inTransaction(connection -> executeUpdate(connection, sql)));
    }
    assertThat(database.queryRows("SELECT * FROM tally")).containsExactly("a,11");
  }

  @Test
  void conflictAfterWriteRepeatsIt() throws Exception {
    runAfterUndo(CREDIT, Scope.GLOBAL, inTransaction(connection -> executeSql(connection, CREDIT)));
    assertThat(readQuantities()).containsExactly("15", "20", "30");
  }

  @Test
  void replayIgnoresGeneratedValueThatApplicationHasNotRead() throws Exception {
    database.execute(
        "CREATE TABLE purchase ("
            + getGeneratedKeyDefinition()
            + ", note INT, created_at TIMESTAMP(6) DEFAULT CURRENT_TIMESTAMP(6))");
    List<String> keys = new ArrayList<>();
    ConnectionAction action =
        connection -> {
          try (Statement insert = connection.createStatement()) {
            insert.executeUpdate(
                "INSERT INTO purchase (note) VALUES (1)", Statement.RETURN_GENERATED_KEYS);
            ResultSet generated = insert.getGeneratedKeys();
            generated.next();
            keys.add(generated.getString(1));
          }
          executeSql(connection, CREDIT);
        };
    runAfterUndo(CREDIT, Scope.GLOBAL, inTransaction(action));
    assertThat(database.queryRows("SELECT id FROM purchase")).isEqualTo(keys);
  }

  @Test
  void queryAfterWriteWaitsForItsLock() throws Exception {
    ConnectionAction action =
        connection -> {
          executeSql(connection, CREDIT);
          assertThat(queryString(connection, "SELECT quantity FROM stock WHERE id = 1"))
              .isEqualTo("15");
        };
    runAfterUndo(CREDIT, Scope.GLOBAL, inTransaction(action));
  }

  @Test
  void countThatUndoChangesIsNotReturned() throws Exception {
    String debit = "UPDATE stock SET quantity = quantity - 11 WHERE sku = 1 AND quantity >= 11";
    runAfterUndo(
        CREDIT,
        Scope.GLOBAL,
        inTransaction(connection -> assertThat(executeUpdate(connection, debit)).isZero()));
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  @Test
  void insertReportsNoSuccessOverUndecidedDelete() throws Exception {
    database.execute("CREATE TABLE coupon (id INT PRIMARY KEY)", "INSERT INTO coupon VALUES (1)");
    for (Scope scope : Scope.values()) {
      GlobalTransaction writer = beginWriter("DELETE FROM coupon WHERE id = 1");
      CompletableFuture<Integer> insertCount = new CompletableFuture<>();
      ConnectionAction insert =
          connection ->
              insertCount.complete(executeUpdate(connection, "INSERT INTO coupon VALUES (1), (2)"));
      CompletableFuture<Void> inserter = startWaiter(scope, inTransaction(insert));
      writer.rollback();
      assertThat(catchThrowable(inserter::join).getCause())
          .matches(WrappedDatabase::isConstraintViolation);
      assertThat(insertCount).isNotDone();
      wrapped.waitUntilSettled();
      assertThat(database.queryRows("SELECT id FROM coupon")).containsExactly("1");
    }
  }
}
