package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.reads.UndecidedWriteTest.catchSqlFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A read is validated although the statement does not name its table. */
@MethodSource("dev.quorate.jdbc.servers.locks.LockingReadTest#listEngines")
final class IndirectReadTest extends UndecidedWriteTest {
  private static final String WRITE = "UPDATE stock SET quantity = 7 WHERE id = 1";
  private static final String READ = "SELECT quantity FROM stock WHERE id = 1";

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
    database.execute("CREATE TABLE report (id INT PRIMARY KEY, total INT)");
  }

  @Test
  void redefinedViewsAndFunctionsAreValidatedAtOnce() throws Exception {
    for (Scope scope : Scope.values()) {
      for (String query : List.of("SELECT quantity FROM amount", "SELECT get_amount()")) {
        defineAmount("SELECT 10 AS quantity");
        for (int index = 0; index < 2; index++) {
          startReader(scope, createCopy(query)).join();
          wrapped.waitUntilSettled();
          database.execute("DELETE FROM report");
        }
        defineAmount(READ);
        assertCopyHasCommittedValue(scope, query);
      }
    }
  }

  @Test
  void functionThatWasMissingIsValidatedAtOnce() throws Exception {
    String query = "SELECT get_amount()";
    assertThat(catchSqlFailure(startReader(Scope.LOCAL, createCopy(query))::join).getSQLState())
        .startsWith("42");
    defineAmount(READ);
    assertCopyHasCommittedValue(Scope.LOCAL, query);
  }

  @Test
  void viewThatTakesNameOfRenamedTableFailsItsFirstReader() throws Exception {
    ConnectionAction read = connection -> queryString(connection, READ);
    ConnectionAction rolledBackRead =
        connection -> {
          connection.setAutoCommit(false);
          read.runAction(connection);
          connection.rollback();
        };
    assertFailsAfterRename(Scope.LOCAL, createCopy(READ));
    assertFailsAfterRename(Scope.GLOBAL, createCopy(READ));
    assertFailsAfterRename(
        Scope.GLOBAL,
        connection -> {
          connection.setAutoCommit(false);
          read.runAction(connection);
          connection.commit();
        });
    assertFailsAfterRename(Scope.GLOBAL, rolledBackRead);
  }

  @Test
  @ProvisionalReads
  void autoCommitQueryOfViewThatReplacedTableIsRepeatedAndValidated() throws Exception {
    startReader(Scope.GLOBAL, connection -> queryString(connection, READ)).join();
    wrapped.waitUntilSettled();
    database.execute(
        "ALTER TABLE stock RENAME TO inventory", "CREATE VIEW stock AS SELECT * FROM inventory");
    GlobalTransaction writer = beginWriter(WRITE.replace("stock", "inventory"));
    GlobalTransaction reader = wrapped.beginTransaction();
    CompletableFuture<String> result = new CompletableFuture<>();
    CompletableFuture<Void> undo = result.thenRunAsync(writer::rollback);
    assertThatThrownBy(
            () -> {
              wrapped.runInTransaction(
                  reader, connection -> result.complete(queryString(connection, READ)));
              reader.commit();
            })
        .hasStackTraceContaining("undone");
    assertThat(result).isCompleted();
    undo.join();
    wrapped.rollBack(reader);
  }

  private void assertFailsAfterRename(Scope scope, ConnectionAction action) throws SQLException {
    startReader(scope, action).join();
    wrapped.waitUntilSettled();
    database.execute(
        "DELETE FROM report",
        "ALTER TABLE stock RENAME TO inventory",
        "CREATE VIEW stock AS SELECT * FROM inventory");
    GlobalTransaction writer = beginWriter(WRITE.replace("stock", "inventory"));
    assertSerializationFailure(startReader(scope, action)::join);
    wrapped.rollBack(writer);
    assertThat(database.queryRows("SELECT * FROM report")).isEmpty();
    startReader(scope, action).join();
    wrapped.waitUntilSettled();
    database.execute("DELETE FROM report", "DROP VIEW stock");
    startReader(
            Scope.LOCAL,
            connection -> executeSql(connection, "ALTER TABLE inventory RENAME TO stock"))
        .join();
  }

  static ConnectionAction createCopy(String query) {
    return inTransaction(
        connection ->
            executeSql(
                connection,
                "INSERT INTO report VALUES (1, " + queryString(connection, query) + ")"));
  }

  private void defineAmount(String query) throws SQLException {
    database.execute(
        "CREATE OR REPLACE VIEW amount AS " + query,
        "DROP FUNCTION IF EXISTS get_amount",
        "CREATE FUNCTION get_amount() RETURNS INT "
            + chooseSql(
                "LANGUAGE sql AS '" + query + "'", "READS SQL DATA RETURN (" + query + ")"));
  }

  private void assertCopyHasCommittedValue(Scope scope, String query) throws SQLException {
    runAfterUndo(WRITE, scope, createCopy(query));
    assertThat(database.queryRows("SELECT total FROM report")).containsExactly("10");
    database.execute("DELETE FROM report");
  }
}
