package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT ascii(name) FROM label WHERE id = 1 | CREATE FUNCTION ascii(n VARCHAR) RETURNS INT %s
          SELECT ascii(name) FROM label WHERE id = 1; -- comment | CREATE FUNCTION ascii(n VARCHAR) RETURNS INT %s
          SELECT max(ascii(name)) FROM label WHERE id = 1 | CREATE FUNCTION ascii(n VARCHAR) RETURNS INT %s
          SELECT ascii(name) FROM label | CREATE FUNCTION ascii(n VARCHAR) RETURNS INT %s
          SELECT ascii(name) FROM label WHERE id = 1 FOR UPDATE | CREATE FUNCTION ascii(n VARCHAR) RETURNS INT %s
          SELECT ascii(CAST('a' AS VARCHAR)) | CREATE FUNCTION ascii(n VARCHAR) RETURNS INT %s
          SELECT read_overloaded(1) | CREATE FUNCTION read_overloaded(n INT) RETURNS INT %s
          SELECT id ^ id FROM label WHERE id = 1 | CREATE FUNCTION read_operands(a INT, b INT) RETURNS INT %s; CREATE OPERATOR ^ (FUNCTION = read_operands, LEFTARG = INT, RIGHTARG = INT)
          """)
  void valueOfAnEarlierTransactionIsNotStoredAfterItsUndo(String query, String definitionFormat)
      throws Exception {
    startCopy(Scope.LOCAL, query).join();
    GlobalTransaction writer = beginWriter(WRITE_SQL);
    database.execute(definitionFormat.formatted(BODY).split(";", -1));

    assertUndoneValueIsNotStored(writer, connection -> queryString(connection, query));
  }

  @Test
  void queryNoticesANewPolicy() throws Exception {
    String role = database.getName() + "_reader";
    String query = "SELECT 7 * count(*) FROM label WHERE id = 1";
    database.execute(
        "CREATE ROLE " + role,
        "GRANT USAGE ON SCHEMA " + database.getName() + " TO " + role,
        "GRANT SELECT ON label, stock TO " + role);
    CatalogReader.CatalogQuery<String> read =
        connection -> {
          executeSql(connection, "SET ROLE " + role);
          try {
            return queryString(connection, query);
          } finally {
            executeSql(connection, "RESET ROLE");
          }
        };
    try {
      startReader(Scope.LOCAL, read::runQuery).join();
      GlobalTransaction writer = beginWriter(WRITE_SQL);
      database.execute(
          "ALTER TABLE label ENABLE ROW LEVEL SECURITY",
          "CREATE POLICY stocked ON label USING (7 = (SELECT quantity FROM stock WHERE id = 1))");

      assertUndoneValueIsNotStored(writer, read);
    } finally {
      database.execute("DROP OWNED BY " + role, "DROP ROLE " + role);
    }
  }

  @Test
  void queryNoticesATableThatHasReplacedAView() throws Exception {
    database.execute("CREATE VIEW item AS SELECT id, 0 AS quantity FROM label");
    startCopy(Scope.LOCAL, "SELECT abs(quantity) FROM item WHERE id = 1").join();
    database.execute(
        "DROP VIEW item",
        "CREATE TABLE item (id INT PRIMARY KEY, quantity INT)",
        "INSERT INTO item VALUES (1, 10)");
    GlobalTransaction writer = wrapped.beginTransaction();
    ServiceInstance other = wrapped.startInstance(); // The reader's definitions stay cached.
    try (var ignored = writer.getContext().bind();
        Connection connection = other.getDataSource().getConnection()) {
      executeSql(connection, "UPDATE item SET quantity = 7 WHERE id = 1");
    }

    CompletableFuture<Void> reader =
        startReader(
            Scope.LOCAL,
            connection ->
                assertThat(queryString(connection, "SELECT quantity FROM item WHERE id = 1"))
                    .isEqualTo("10"));
    WrappedDatabase.createWait()
        .until(() -> reader.isDone() || wrapped.readStatus().waiterCount() > 0);
    writer.rollback();

    reader.join();
  }

  @Test
  void localWriteNoticesTheFirstOverload() throws Exception {
    String copySql = "INSERT INTO saved SELECT ascii(name) FROM label WHERE id = 1";
    startReader(Scope.LOCAL, connection -> executeSql(connection, copySql)).join();
    GlobalTransaction writer = beginWriter(WRITE_SQL);
    database.execute("CREATE FUNCTION ascii(n VARCHAR) RETURNS INT" + BODY);

    CompletableFuture<Void> copy =
        startWaiter(Scope.LOCAL, connection -> executeSql(connection, copySql));
    writer.rollback();

    copy.join();
    assertThat(database.queryRows("SELECT quantity FROM saved")).doesNotContain("7");
  }

  @Test
  void preparedQueryUnderAFixedSnapshotIsVerifiedWhenItIsPlannedAgain() throws Exception {
    CatalogReader.CatalogQuery<String> read =
        connection -> {
          connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          connection.setAutoCommit(false);
          String value = queryString(connection, "SELECT ascii(name) FROM label WHERE id = 1");
          connection.setAutoCommit(true);
          return value;
        };
    GlobalTransaction writer = beginWriter(WRITE_SQL);

    assertUndoneValueIsNotStored(
        writer,
        connection -> {
          for (int index = 0; index < 12; index++) {
            read.runQuery(connection);
          }
          database.execute(
              "CREATE FUNCTION ascii(n VARCHAR) RETURNS INT" + BODY,
              "ALTER TABLE label ADD note INT");
          return read.runQuery(connection);
        });
  }

  @Test
  void queryNoticesAnOverloadThatIsNewerThanItsSnapshot() throws Exception {
    String query = "SELECT ascii(name) FROM label WHERE id = 1";
    startCopy(Scope.LOCAL, query).join();
    GlobalTransaction writer = beginWriter(WRITE_SQL);

    assertUndoneValueIsNotStored(
        writer,
        connection -> {
          connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          connection.setAutoCommit(false);
          queryString(connection, "SELECT id FROM label WHERE id = 1");
          database.execute("CREATE FUNCTION ascii(n VARCHAR) RETURNS INT" + BODY);
          String value = queryString(connection, query);
          connection.setAutoCommit(true);
          return value;
        });
  }

  /**
   * Rolls {@code writer} back once {@code query} waits or has returned, and then stores its value.
   */
  private void assertUndoneValueIsNotStored(
      GlobalTransaction writer, CatalogReader.CatalogQuery<String> query) throws Exception {
    AtomicBoolean hasReturned = new AtomicBoolean();
    CountDownLatch undoLatch = new CountDownLatch(1);
    CompletableFuture<Void> copy =
        startReader(
            Scope.LOCAL,
            connection -> {
              String value = query.runQuery(connection);
              hasReturned.set(true);
              undoLatch.await();
              executeSql(connection, "INSERT INTO saved VALUES (" + value + ")");
            });
    WrappedDatabase.createWait()
        .until(() -> hasReturned.get() || copy.isDone() || wrapped.readStatus().waiterCount() > 0);
    wrapped.rollBack(writer);
    startCopy(Scope.LOCAL, "SELECT 1").join(); // Another transaction notices the DDL first.
    undoLatch.countDown();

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
