package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.Interceptors;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.sql.Blob;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import javax.sql.rowset.serial.SerialBlob;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Statements that use session state give the bare driver's result after a lock wait, or 40001. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class SessionEquivalenceTest extends UndecidedWriteTest {
  private static final String CONFLICT = "UPDATE stock SET depot = 5 WHERE id = 1";
  private static final String PURCHASE = "INSERT INTO purchase (customer) VALUES (77)";
  private static final String RESULT =
      "SELECT amount, customer FROM line LEFT JOIN purchase ON purchase.id = purchase_id UNION ALL SELECT COUNT(*), 0 FROM child ORDER BY 1, 2";

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
  }

  @Test
  void conflictBeforeAnyStatementKeepsResultOrFails() throws Exception {
    database.execute(
        "CREATE TABLE purchase (" + getGeneratedKeyDefinition() + ", customer INT)",
        "CREATE TABLE line (id INT PRIMARY KEY, purchase_id BIGINT, amount BIGINT)",
        "CREATE TABLE parent (id INT PRIMARY KEY)" + chooseSql(" WITHOUT ROWID", "", ""),
        "CREATE TABLE child (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES parent (id) ON DELETE CASCADE)");
    Random random = new Random(1);
    for (List<String> script : createScripts()) {
      for (int conflictIndex = 0; conflictIndex <= script.size(); conflictIndex++) {
        List<String> statements = new ArrayList<>(script);
        statements.add(conflictIndex, CONFLICT);
        // Inserts that generate no key.
        statements.add(conflictIndex + 1, "INSERT INTO parent VALUES (2)");
        statements.add(random.nextInt(statements.size()), "INSERT INTO parent VALUES (3)");
        resetTables();
        try (Connection bare = wrapped.getInstance().getPool().getConnection()) {
          createAction(statements, true).runAction(bare);
        }
        List<String> expectedRows = database.queryRows(RESULT);
        for (boolean isAutoCommit : List.of(false, true)) {
          resetTables();
          Scope scope = random.nextBoolean() ? Scope.LOCAL : Scope.GLOBAL;
          // No promise covers a value that an earlier local transaction has read outside a global
          // one.
          boolean hasUndoneRow = scope == Scope.GLOBAL || !isAutoCommit;
          Throwable failure =
              runWithConflict(
                  scope,
                  hasUndoneRow,
                  createAction(statements, isAutoCommit),
                  other -> changeIdleSessions());
          String description = "%s, autocommit %s: %s".formatted(scope, isAutoCommit, statements);
          if (failure == null) {
            assertThat(database.queryRows(RESULT)).as(description).isEqualTo(expectedRows);
          } else {
            assertThat(conflictIndex).as("%s: %s", description, failure).isPositive();
            assertSerializationFailure(
                () -> {
                  throw failure;
                });
          }
        }
      }
    }
  }

  @Test
  void replayComparesReadThatLockOrIsolationProtected() throws Exception {
    if (engine != Engine.SQLITE) {
      database.execute(
          "CREATE FUNCTION lock_stock() RETURNS INT "
              + chooseSql(
                  "LANGUAGE sql AS 'SELECT id FROM stock WHERE id = 2 FOR UPDATE'",
                  "READS SQL DATA RETURN (SELECT id FROM stock WHERE id = 2 FOR UPDATE)"));
    }
    database.execute(
        "CREATE TABLE wallet (id INT PRIMARY KEY, cents INT)",
        "INSERT INTO wallet VALUES (1, 100)");
    ConnectionAction action =
        connection -> {
          connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
          connection.setAutoCommit(false);
          queryString(
              connection,
              engine == Engine.SQLITE
                  ? "SELECT 1"
                  : "SELECT lock_stock() /* quorate:provisional */");
          String cents = queryString(connection, "SELECT cents FROM wallet");
          executeSql(connection, CONFLICT);
          executeSql(connection, "UPDATE wallet SET cents = " + cents + " - 10");
          connection.commit();
        };
    Throwable failure =
        runWithConflict(
            Scope.LOCAL, false, action, other -> executeSql(other, "UPDATE wallet SET cents = 50"));
    assertThat(database.queryRows("SELECT cents FROM wallet")).containsExactly("50");
    assertSerializationFailure(
        () -> {
          throw failure;
        });
  }

  @Test
  void isolationLevelOfNextTransactionDoesNotValidateOldSnapshot() throws Exception {
    GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 555 WHERE id = 1");
    ConnectionAction action =
        connection -> {
          connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          connection.setAutoCommit(false);
          queryString(connection, "SELECT quantity FROM stock WHERE id = 3");
          wrapped.rollBack(writer);
          connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
          String quantity = queryString(connection, "SELECT quantity FROM stock WHERE id = 1");
          executeSql(connection, "UPDATE stock SET quantity = " + quantity + " WHERE id = 2");
          connection.commit();
        };
    assertThat(catchSqlFailure(startReader(Scope.LOCAL, action)::join).getSQLState())
        .isEqualTo(engine == Engine.POSTGRESQL ? "25001" : "40001");
  }

  @Test
  void generatedKeyIsReadableWithoutConflictAndAfterNextInsert() throws Exception {
    database.execute("CREATE TABLE purchase (" + getGeneratedKeyDefinition() + ", customer INT)");
    ConnectionAction action =
        connection -> {
          executeSql(connection, CONFLICT);
          executeSql(
              connection, chooseSql(PURCHASE, "SELECT nextval('purchase_id_seq')", PURCHASE));
          executeSql(
              connection,
              "INSERT INTO stock VALUES (10 + %s, 0, 0)"
                  .formatted(
                      chooseSql(
                          "last_insert_rowid()",
                          "currval('purchase_id_seq')",
                          "LAST_INSERT_ID()")));
        };
    for (Scope scope : Scope.values()) {
      for (ConnectionAction variant : List.of(action, inTransaction(action))) {
        startReader(scope, variant).join();
        runAfterUndo(CONFLICT, scope, variant);
      }
    }
    assertThat(database.queryRows("SELECT COUNT(*), MAX(id) FROM stock WHERE id > 10"))
        .containsExactly("8,18");
  }

  @Test
  void replayRepeatsInsertThatReadsSerialSequence() throws Exception {
    database.execute("CREATE TABLE purchase (" + getGeneratedKeyDefinition() + ", customer INT)");
    String lastKey =
        chooseSql(
            "last_insert_rowid()",
            "currval(pg_get_serial_sequence('purchase', 'id'))",
            "LAST_INSERT_ID()");
    ConnectionAction action =
        connection -> {
          executeSql(connection, PURCHASE);
          executeSql(connection, "INSERT INTO stock VALUES (9, %s, 0)".formatted(lastKey));
          executeSql(connection, CONFLICT);
        };
    runAfterUndo(CONFLICT, Scope.GLOBAL, inTransaction(action));
    assertThat(
            database.queryRows(
                "SELECT stock.id, customer FROM stock JOIN purchase ON purchase.id = quantity"))
        .containsExactly("9,77");
  }

  @Test
  void replayRepeatsHandledError() throws Exception {
    ConnectionAction action =
        connection -> {
          Savepoint savepoint = connection.setSavepoint();
          String insert = "INSERT INTO stock VALUES (9, 0, 0)";
          executeSql(connection, insert);
          assertThat(catchThrowable(() -> executeSql(connection, insert)))
              .matches(WrappedDatabase::isConstraintViolation);
          connection.rollback(savepoint);
          executeSql(connection, CONFLICT);
        };
    runAfterUndo(CONFLICT, Scope.GLOBAL, inTransaction(action));
    assertThat(database.queryRows("SELECT depot FROM stock ORDER BY id"))
        .containsExactly("5", "2", "2");
  }

  @Test
  void replayRepeatsStreamedBlob() throws Exception {
    database.execute(
        "CREATE TABLE document (id INT PRIMARY KEY, content "
            + chooseSql("BLOB", "OID", "BLOB")
            + ")");
    InputStream stream = new ByteArrayInputStream(new byte[7]);
    Blob blob =
        Interceptors.createProxy(
            Blob.class,
            new SerialBlob(new byte[7]),
            (method, arguments, invocation) ->
                method.getName().equals("getBinaryStream") ? stream : invocation.call());
    ConnectionAction action =
        connection -> {
          try (PreparedStatement insert =
              connection.prepareStatement("INSERT INTO document VALUES (1, ?)")) {
            if (engine == Engine.SQLITE) {
              insert.setBinaryStream(1, stream, 7); // Its driver has no setBlob.
            } else {
              insert.setBlob(1, blob);
            }
            insert.executeUpdate();
          }

          executeSql(connection, CONFLICT);
        };
    runAfterUndo(CONFLICT, Scope.GLOBAL, inTransaction(action));
    assertThat(
            database.queryRows(
                "SELECT length(%s) FROM document"
                    .formatted(chooseSql("content", "lo_get(content)", "content"))))
        .containsExactly("7");
  }

  private List<List<String>> createScripts() throws SQLException {
    String lastKey =
        chooseSql("last_insert_rowid()", "currval('purchase_id_seq')", "LAST_INSERT_ID()");
    String insertKey = "INSERT INTO line VALUES (1, %s, 0)";
    String insertAmount = "INSERT INTO line VALUES (1, 0, %s)";
    List<List<String>> scripts = new ArrayList<>();
    scripts.add(List.of(PURCHASE, insertKey.formatted(lastKey)));
    if (engine == Engine.POSTGRESQL) {
      scripts.add(List.of(PURCHASE + " RETURNING id", insertKey.formatted("lastval()")));
      scripts.add(
          List.of(PURCHASE, "WITH added AS (" + insertKey.formatted(lastKey) + ") SELECT 1"));
    } else if (engine.isMysqlFamily()) {
      database.execute(
          "CREATE PROCEDURE count_stock(OUT total INT) SELECT COUNT(*) INTO total FROM stock");
      scripts.add(
          List.of(
              PURCHASE, "SELECT LAST_INSERT_ID() INTO @amount", insertKey.formatted("@amount")));
      scripts.add(List.of("CALL count_stock(@amount)", insertAmount.formatted("@amount")));
      scripts.add(
          List.of(
              "SELECT quantity INTO @amount FROM stock WHERE id = 4",
              insertAmount.formatted("@amount = 55")));
      scripts.add(List.of("DELETE FROM parent WHERE id = 1", "SET foreign_key_checks = 0"));
      scripts.add(
          List.of(
              "SELECT SQL_CALC_FOUND_ROWS id FROM stock ORDER BY id LIMIT 1; SELECT FOUND_ROWS() INTO @amount; "
                  + insertAmount.formatted("@amount")));
    }
    if (engine == Engine.MARIADB) {
      database.execute("CREATE SEQUENCE purchase_ids START WITH -1 MAXVALUE -1 INCREMENT BY -1");
      scripts.add(
          List.of(
              "INSERT INTO purchase VALUES (NEXT VALUE FOR purchase_ids, 77)",
              insertKey.formatted("PREVIOUS VALUE FOR purchase_ids")));
    }
    return scripts;
  }

  private static ConnectionAction createAction(List<String> statements, boolean isAutoCommit) {
    return connection -> {
      // A query without a row keeps the variable, which a new connection of the pool lacks.
      if (statements.stream().anyMatch(sql -> sql.contains("@amount = 55"))) {
        executeSql(connection, "SET @amount = 70");
      }
      connection.setAutoCommit(isAutoCommit);
      for (String sql : String.join("; ", statements).split("; ", -1)) {
        // A global transaction refuses a data-modifying WITH.
        executeSql(
            connection,
            TransactionContext.getCurrent() == null
                ? sql
                : sql.replaceFirst("WITH added AS \\((.*)\\) SELECT 1", "$1"));
      }
      connection.setAutoCommit(true);
    };
  }

  /** Returns the failure of {@code action}, during whose wait {@code otherClient} runs, or null. */
  private Throwable runWithConflict(
      Scope scope, boolean hasUndoneRow, ConnectionAction action, ConnectionAction otherClient)
      throws Exception {
    GlobalTransaction writer =
        beginWriter(CONFLICT, hasUndoneRow ? "INSERT INTO stock VALUES (4, 55, 0)" : CONFLICT);
    CompletableFuture<Void> reader = startReader(scope, action);
    WrappedDatabase.createWait()
        .until(() -> reader.isDone() || wrapped.readStatus().waiterCount() > 0);
    otherClient.runAction(database.getConnection());
    writer.rollback();
    Throwable failure = catchThrowable(reader::join);
    wrapped.waitUntilSettled();
    return failure;
  }

  private void resetTables() throws SQLException {
    database.execute(
        "DELETE FROM line",
        "DELETE FROM child",
        "DELETE FROM parent",
        "INSERT INTO parent VALUES (1)",
        "INSERT INTO child VALUES (1)",
        "UPDATE stock SET depot = 1");
    changeIdleSessions();
  }

  /** Leaves another client's state in each idle connection of the pool. */
  private void changeIdleSessions() throws SQLException {
    HikariDataSource pool = wrapped.getInstance().getPool();
    if (pool.getHikariPoolMXBean().getIdleConnections() > 0) {
      try (Connection connection = pool.getConnection()) {
        executeSql(connection, PURCHASE.replace("77", "88"));
        if (engine.isMysqlFamily()) {
          executeSql(connection, "SET @amount = 70, foreign_key_checks = 1");
        }
        changeIdleSessions();
      }
    }
  }
}
