package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** An error that depends on a query's rows is validated like its result. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
final class FailedQueryTest extends UndecidedWriteTest {
  private static final String QUERY_SQL = "SELECT (SELECT id FROM address WHERE is_default = 1)";
  private static final String SECOND_DEFAULT_SQL = "UPDATE address SET is_default = 1 WHERE id = 2";
  private static final String CARDINALITY_STATE = "21000";

  @BeforeEach
  void createAddresses() throws SQLException {
    assumeTrue(engine != Engine.SQLITE, "SQLite returns the first row of a scalar subquery");
    database.execute(
        "CREATE TABLE address (id INT PRIMARY KEY, is_default INT)",
        "INSERT INTO address VALUES (1, 1), (2, 0)",
        "CREATE TABLE visit (id INT PRIMARY KEY)");
  }

  @ParameterizedTest
  @EnumSource
  void undoneWriteCausesNoError(Scope scope) throws SQLException {
    ConnectionAction query = connection -> assertDefaultId(connection, "1");
    runAfterUndo(SECOND_DEFAULT_SQL, scope, query);
    runAfterUndo(SECOND_DEFAULT_SQL, scope, inTransaction(query));
  }

  @ParameterizedTest
  @EnumSource
  void earlierWriteOfTheTransactionCommits(Scope scope) throws SQLException {
    runAfterUndo(
        SECOND_DEFAULT_SQL,
        scope,
        inTransaction(
            connection -> {
              executeUpdate(connection, "INSERT INTO visit VALUES (1)");
              assertDefaultId(connection, "1");
            }));
    assertThat(database.queryRows("SELECT id FROM visit")).containsExactly("1");
  }

  @ParameterizedTest
  @EnumSource
  void stateBetweenTwoBranchesCausesNoError(Scope scope) throws SQLException {
    GlobalTransaction writer = beginWriter(SECOND_DEFAULT_SQL);
    CompletableFuture<Void> reader =
        startWaiter(scope, connection -> assertDefaultId(connection, "2"));
    wrapped.execute(writer, "UPDATE address SET is_default = 0 WHERE id = 1");
    writer.commit();
    reader.join();
  }

  @ParameterizedTest
  @EnumSource
  void committedWriteCausesTheError(Scope scope) throws SQLException {
    for (boolean isAutoCommit : List.of(true, false)) {
      GlobalTransaction writer = beginWriter(SECOND_DEFAULT_SQL);
      CompletableFuture<Void> reader =
          startWaiter(
              scope,
              connection -> {
                connection.setAutoCommit(isAutoCommit);
                assertQueryFails(connection);
              });
      writer.commit();
      reader.join();
      wrapped.waitUntilSettled();
      database.execute("UPDATE address SET is_default = 0 WHERE id = 2");
    }
  }

  @Test
  void transactionContinuesAfterADecidedError() throws SQLException {
    GlobalTransaction writer = beginWriter(SECOND_DEFAULT_SQL);
    CompletableFuture<Void> reader =
        startWaiter(
            Scope.LOCAL,
            inTransaction(
                connection -> {
                  executeUpdate(connection, "INSERT INTO visit VALUES (1)");
                  var savepoint = connection.setSavepoint();
                  assertQueryFails(connection);
                  connection.rollback(savepoint);
                  executeUpdate(connection, "INSERT INTO visit VALUES (2)");
                }));
    writer.commit();
    reader.join();
    assertThat(database.queryRows("SELECT id FROM visit ORDER BY id")).containsExactly("1", "2");
  }

  private static void assertDefaultId(Connection connection, String expectedId)
      throws SQLException {
    assertThat(queryString(connection, QUERY_SQL)).isEqualTo(expectedId);
  }

  private static void assertQueryFails(Connection connection) {
    assertThat(catchSqlFailure(() -> queryString(connection, QUERY_SQL)).getSQLState())
        .isEqualTo(CARDINALITY_STATE);
  }
}
