package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.internal.dialect.support.Queries.executeSql;
import static dev.quorate.jdbc.internal.dialect.support.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** DDL that makes a planned statement call another function, without changing the former one. */
@MethodSource("listEngines")
final class NewOverloadTest extends UndecidedWriteTest {
  private static final String BODY =
      " STABLE LANGUAGE sql AS 'SELECT quantity FROM stock WHERE id = 1'";
  private static final String WRITE_SQL = "UPDATE stock SET quantity = 7 WHERE id = 1";

  static List<Engine> listEngines() {
    return List.of(Engine.POSTGRESQL);
  }

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
    database.execute(
        "CREATE TABLE saved (quantity INT)",
        "CREATE TABLE label (id INT PRIMARY KEY, name VARCHAR(9))",
        "INSERT INTO label VALUES (1, 'a')",
        "CREATE FUNCTION read_overloaded(n BIGINT) RETURNS INT STABLE LANGUAGE sql AS 'SELECT 0'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GLOBAL | SELECT read_overloaded(1) | CREATE FUNCTION read_overloaded(n INT) RETURNS INT %s
          LOCAL | SELECT read_overloaded(1) | CREATE FUNCTION read_overloaded(n INT) RETURNS INT %s
          GLOBAL | SELECT ascii(name) FROM label WHERE id = 1 | CREATE FUNCTION ascii(n VARCHAR) RETURNS INT %s
          GLOBAL | SELECT id ^ id FROM label WHERE id = 1 | CREATE FUNCTION read_operands(a INT, b INT) RETURNS INT %s; CREATE OPERATOR ^ (FUNCTION = read_operands, LEFTARG = INT, RIGHTARG = INT)
          LOCAL | SELECT ascii(name) FROM label WHERE id = 1 | CREATE FUNCTION ascii(n VARCHAR) RETURNS INT %s
          LOCAL | SELECT id ^ id FROM label WHERE id = 1 | CREATE FUNCTION read_operands(a INT, b INT) RETURNS INT %s; CREATE OPERATOR ^ (FUNCTION = read_operands, LEFTARG = INT, RIGHTARG = INT)
          """)
  void valueOfANewFunctionIsValidatedAtOnce(Scope scope, String query, String definitionFormat)
      throws Exception {
    startCopy(Scope.LOCAL, query).join();
    GlobalTransaction writer = beginWriter(WRITE_SQL);
    database.execute(definitionFormat.formatted(BODY).split(";", -1));

    CompletableFuture<Void> copy = startCopy(scope, query);
    WrappedDatabase.createWait()
        .until(() -> copy.isDone() || wrapped.readStatus().waiterCount() > 0);
    assertThat(copy).isNotDone();
    writer.rollback();

    if (catchThrowable(copy::join) != null) {
      assertSerializationFailure(copy::join);
    }
    assertThat(database.queryRows("SELECT quantity FROM saved")).doesNotContain("7");
  }

  @Test
  void writeNoticesTheFirstOverloadInAnEarlierTransaction() throws Exception {
    String query = "SELECT ascii(name) FROM label WHERE id = 1";
    startCopy(Scope.LOCAL, query).join();
    GlobalTransaction writer = beginWriter(WRITE_SQL);
    database.execute("CREATE FUNCTION ascii(n VARCHAR) RETURNS INT" + BODY);

    CompletableFuture<Void> copy =
        startReader(
            Scope.LOCAL,
            connection ->
                executeSql(
                    connection,
                    "INSERT INTO saved VALUES (" + queryString(connection, query) + ")"));
    WrappedDatabase.createWait()
        .until(() -> copy.isDone() || wrapped.readStatus().waiterCount() > 0);
    writer.rollback();

    if (catchThrowable(copy::join) != null) {
      assertSerializationFailure(copy::join);
    }
    assertThat(database.queryRows("SELECT quantity FROM saved")).doesNotContain("7");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void writeAfterTheUndoNoticesTheFirstOverloadInAnEarlierTransaction() throws Exception {
    String query = "SELECT ascii(name) FROM label WHERE id = 1";
    startCopy(Scope.LOCAL, query).join();
    GlobalTransaction writer = beginWriter(WRITE_SQL);
    database.execute("CREATE FUNCTION ascii(n VARCHAR) RETURNS INT" + BODY);

    CompletableFuture<Void> copy =
        startReader(
            Scope.LOCAL,
            connection -> {
              String value = queryString(connection, query);
              wrapped.rollBack(writer);
              startCopy(Scope.LOCAL, query).join(); // This transaction notices the DDL.
              executeSql(connection, "INSERT INTO saved VALUES (" + value + ")");
            });

    if (catchThrowable(copy::join) != null) {
      assertSerializationFailure(copy::join);
    }
    assertThat(database.queryRows("SELECT quantity FROM saved")).doesNotContain("7");
  }

  @Test
  void replacedFunctionDelaysNoWriteWithoutStoredCode() throws Exception {
    String query = "SELECT ascii(name) FROM label WHERE id = 1";
    startCopy(Scope.LOCAL, "SELECT read_overloaded(1)").join();
    startCopy(Scope.LOCAL, query).join();
    GlobalTransaction writer = beginWriter(WRITE_SQL);
    database.execute("CREATE OR REPLACE FUNCTION read_overloaded(n BIGINT) RETURNS INT" + BODY);

    assertThat(startCopy(Scope.LOCAL, query)).succeedsWithin(TestCluster.TIMEOUT);

    writer.rollback();
  }

  @Test
  void unrelatedFunctionCausesNoWait() throws Exception {
    String query = "SELECT read_overloaded(1)";
    startCopy(Scope.LOCAL, query).join();
    GlobalTransaction writer = beginWriter(WRITE_SQL);
    database.execute("CREATE FUNCTION read_unrelated() RETURNS INT" + BODY);

    assertThat(startCopy(Scope.LOCAL, query)).succeedsWithin(TestCluster.TIMEOUT);

    writer.rollback();
  }

  private CompletableFuture<Void> startCopy(Scope scope, String query) throws Exception {
    return startReader(
        scope,
        inTransaction(
            connection ->
                executeSql(
                    connection,
                    "INSERT INTO saved VALUES (" + queryString(connection, query) + ")")));
  }
}
