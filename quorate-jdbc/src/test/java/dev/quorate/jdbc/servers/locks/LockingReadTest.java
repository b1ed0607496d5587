package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.internal.product.Queries.queryStrings;
import static dev.quorate.jdbc.servers.reads.UndecidedWriteTest.catchSqlFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Locking clauses, timeouts and isolation levels apply to global locks as to the database's. */
@MethodSource("listEngines")
final class LockingReadTest extends UndecidedWriteTest {
  private static final String WRITE = "UPDATE stock SET quantity = 7 WHERE id = 1";

  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(engine -> engine != Engine.SQLITE);
  }

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
  }

  @Test
  void everyFormReturnsRowsAfterUndo() throws Exception {
    database.execute("CREATE VIEW available AS SELECT * FROM stock WHERE quantity > 0");
    for (String query :
        List.of(
            "SELECT quantity FROM available WHERE id = 1 FOR UPDATE",
            "SELECT quantity FROM (SELECT * FROM stock WHERE id = 1) derived FOR UPDATE",
            "SELECT quantity FROM (SELECT * FROM stock WHERE id = 1 FOR UPDATE) derived",
            "SELECT quantity FROM stock WHERE quantity BETWEEN 8 AND 19 FOR UPDATE")) {
      for (Scope scope : Scope.values()) {
        runAfterUndo(
            WRITE,
            scope,
            inTransaction(
                connection ->
                    assertThat(queryStrings(connection, query)).as(query).containsExactly("10")));
      }
    }
  }

  @Test
  void viewsAndSubqueriesTakeGlobalLocksOfTheirRows() throws Exception {
    database.execute(
        "CREATE TABLE depot (id INT PRIMARY KEY)",
        "INSERT INTO depot VALUES (1), (2)",
        "CREATE VIEW available AS SELECT quantity, depot AS id, id AS item FROM stock",
        "CREATE VIEW placement AS SELECT d.id, a.item FROM available a JOIN depot d ON d.id = a.id");
    for (String query :
        List.of(
            "SELECT quantity FROM available WHERE item = 1 FOR UPDATE",
            "SELECT quantity FROM available ORDER BY item LIMIT 1 FOR UPDATE SKIP LOCKED",
            "SELECT p.id FROM placement p WHERE item = 1 FOR UPDATE",
            "SELECT quantity FROM (SELECT * FROM stock WHERE id = 1) derived FOR UPDATE",
            "SELECT quantity FROM (SELECT * FROM stock WHERE depot = 1 FOR UPDATE) derived",
            "WITH locked AS (SELECT id FROM stock WHERE id = 1 FOR UPDATE) SELECT * FROM locked",
            "SELECT id FROM depot WHERE id IN (SELECT depot FROM stock WHERE id = 1 FOR UPDATE)")) {
      wrapped.assertWaits(query, WRITE);
      wrapped.assertDoesNotWait(query, "UPDATE stock SET quantity = 7 WHERE id = 2");
    }
  }

  @Test
  void rowsThatCannotBeIdentifiedAreRefusedOnlyInGlobalTransaction() throws Exception {
    database.execute("CREATE VIEW amount AS SELECT quantity FROM stock");
    Map<String, String> constructsByQuery =
        Map.of(
            "SELECT * FROM amount FOR UPDATE",
            "does not select the key",
            "SELECT * FROM (SELECT id FROM stock LIMIT 1 FOR UPDATE SKIP LOCKED) derived",
            "SKIP LOCKED on a subquery",
            "SELECT (SELECT id FROM stock WHERE id = s.depot FOR UPDATE) FROM stock s",
            "names of the enclosing query");
    for (Map.Entry<String, String> entry : constructsByQuery.entrySet()) {
      wrapped.assertRefused("stock", entry.getKey(), entry.getValue());
      startReader(Scope.LOCAL, connection -> executeSql(connection, entry.getKey())).join();
    }
  }

  @Test
  void queryAfterLocksSeesEarlierCommitAlthoughDefinitionsWereLoaded() throws Exception {
    for (Scope scope : Scope.values()) {
      String table = "mutex_" + scope.name().toLowerCase(Locale.ROOT);
      database.execute(
          "CREATE TABLE " + table + " (id INT PRIMARY KEY)",
          "INSERT INTO " + table + " VALUES (1), (2)",
          "UPDATE stock SET quantity = 30 WHERE id = 3");
      startReader(
              scope,
              inTransaction(
                  connection -> {
                    executeSql(connection, "SELECT id FROM stock WHERE id = 1 FOR UPDATE");
                    executeSql(connection, "SELECT id FROM " + table + " WHERE id = 1 FOR UPDATE");
                    database.execute("UPDATE stock SET quantity = 31 WHERE id = 3");
                    executeSql(connection, "SELECT id FROM " + table + " WHERE id = 2 FOR UPDATE");
                    assertThat(queryStrings(connection, "SELECT quantity FROM stock WHERE id = 3"))
                        .containsExactly("31");
                  }))
          .join();
    }
  }

  @Test
  void lockByTextKeyTakesNoSnapshotAfterQueryWithoutTable() throws Exception {
    database.execute(
        "CREATE TABLE mutex (code VARCHAR(9) PRIMARY KEY)", "INSERT INTO mutex VALUES ('b')");
    startReader(
            Scope.GLOBAL,
            inTransaction(
                connection -> {
                  executeSql(connection, "SELECT NOW()");
                  executeSql(connection, "SELECT code FROM mutex WHERE code = 'b' FOR UPDATE");
                  database.execute("UPDATE stock SET quantity = 31 WHERE id = 3");
                  assertThat(queryStrings(connection, "SELECT quantity FROM stock WHERE id = 3"))
                      .containsExactly("31");
                }))
        .join();
  }

  @Test
  void skipLockedSkipsUndecidedRows() throws Exception {
    database.execute(
        "CREATE TABLE depot (id INT PRIMARY KEY)", "INSERT INTO depot VALUES (1), (2)");
    GlobalTransaction writer = beginWriter(WRITE);
    for (Scope scope : Scope.values()) {
      assertUnskippedRows(scope, "SELECT id FROM stock ORDER BY id", "2", "3");
      assertUnskippedRows(scope, "SELECT id FROM stock WHERE id = 1");
      assertUnskippedRows(scope, "SELECT id FROM stock WHERE depot > 0 ORDER BY id LIMIT 1", "2");
      assertUnskippedRows(scope, "SELECT id FROM stock ORDER BY id DESC LIMIT 1 OFFSET 1", "2");
      assertUnskippedRows(
          scope,
          "SELECT s.id FROM stock s JOIN depot d ON d.id = s.depot ORDER BY s.id LIMIT 1",
          "2");
    }
    wrapped.rollBack(writer);
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  @Test
  void workersWithSkipLockedTakeEachJobOnce() throws Exception {
    int jobCount = 24;
    database.execute("CREATE TABLE job (id INT PRIMARY KEY, is_done INT)");
    for (int id = 0; id < jobCount; id++) {
      database.execute("INSERT INTO job VALUES (" + id + ", 0)");
    }
    List<String> takenIds = new CopyOnWriteArrayList<>();
    ConnectionAction takeJob =
        inTransaction(
            connection -> {
              for (String id :
                  queryStrings(
                      connection,
                      "SELECT id FROM job WHERE is_done = 0 ORDER BY id LIMIT 1"
                          + " FOR UPDATE SKIP LOCKED")) {
                executeSql(connection, "UPDATE job SET is_done = 1 WHERE id = " + id);
                takenIds.add(id);
              }
            });
    while (takenIds.size() < jobCount) {
      Stream.generate(() -> startReader(Scope.GLOBAL, takeJob))
          .limit(4)
          .toList()
          .forEach(CompletableFuture::join);
    }
    assertThat(takenIds).hasSize(jobCount).doesNotHaveDuplicates();
  }

  @Test
  void nowaitFailsLikeDatabaseAndKeepsTransaction() throws Exception {
    GlobalTransaction writer = beginWriter(WRITE);
    for (Scope scope : Scope.values()) {
      ConnectionAction action =
          connection -> {
            executeSql(connection, "UPDATE stock SET quantity = quantity + 1 WHERE id = 2");
            SQLException failure =
                catchSqlFailure(
                    () ->
                        executeSql(
                            connection, "SELECT * FROM stock WHERE id = 1 FOR UPDATE NOWAIT"));
            assertThat(failure.getSQLState() + "/" + failure.getErrorCode())
                .isEqualTo(chooseSql("55P03/0", engine.isMysql() ? "HY000/3572" : "HY000/1205"));
          };
      startReader(scope, inTransaction(action)).join();
    }
    wrapped.rollBack(writer);
    assertThat(readQuantities()).containsExactly("10", "22", "30");
  }

  @Test
  void queryTimeoutEndsWait() throws Exception {
    GlobalTransaction writer = beginWriter(WRITE);
    List<CompletableFuture<Void>> waiters =
        Stream.of(Scope.values())
            .flatMap(
                scope ->
                    Stream.of(WRITE, "DELETE FROM stock WHERE quantity = 10")
                        .map(sql -> startReader(scope, createTimedWrite(sql))))
            .toList();
    for (CompletableFuture<Void> waiter : waiters) {
      assertThat((Throwable) catchSqlFailure(waiter::join))
          .isInstanceOf(SQLTimeoutException.class)
          .hasMessageContaining("1000 ms");
    }
    wrapped.rollBack(writer);
  }

  @Test
  void writeAfterReadUncommittedIsRefusedWhereLevelExists() throws Exception {
    List<ConnectionAction> settings =
        List.of(
            connection ->
                connection.setTransactionIsolation(Connection.TRANSACTION_READ_UNCOMMITTED),
            connection ->
                executeSql(connection, "SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED"));
    for (Scope scope : Scope.values()) {
      for (ConnectionAction setting : settings) {
        CompletableFuture<Void> reader =
            startReader(
                scope,
                inTransaction(
                    connection -> {
                      setting.runAction(connection);
                      queryString(connection, "SELECT quantity FROM stock WHERE id = 2");
                      executeSql(connection, WRITE);
                    }));
        if (engine.isMysqlFamily()) {
          assertThat(catchSqlFailure(reader::join).getMessage()).contains("READ UNCOMMITTED");
        } else {
          reader.join();
        }
      }
    }
    assertThat(readQuantities()).startsWith(chooseSql("7", "10"));
  }

  @Test
  void effectOnSessionIsNotRepeated() throws Exception {
    String acquire =
        chooseSql("SELECT pg_advisory_lock(2)", "SELECT GET_LOCK('" + database.getName() + "', 0)");
    String release =
        chooseSql(
            "SELECT pg_advisory_unlock(2)::int", "SELECT COALESCE(RELEASE_LOCK(DATABASE()), 0)");
    runAfterUndo(
        WRITE,
        Scope.LOCAL,
        inTransaction(
            connection -> {
              executeSql(connection, acquire);
              executeSql(connection, WRITE);
              connection.rollback();
              assertThat(queryStrings(connection, release)).containsExactly("1");
              assertThat(queryStrings(connection, release)).containsExactly("0");
            }));

    GlobalTransaction writer = beginWriter(WRITE);
    ConnectionAction lock =
        connection -> {
          executeSql(
              connection,
              chooseSql(
                  "SELECT pg_advisory_lock_shared(abs(1))", "SELECT GET_LOCK(DATABASE(), 0)"));
          executeSql(connection, WRITE);
        };
    assertThat(catchSqlFailure(startReader(Scope.LOCAL, inTransaction(lock))::join).getMessage())
        .contains("cannot be replayed");
    wrapped.rollBack(writer);
    if (engine.isMysqlFamily()) {
      ConnectionAction count =
          connection -> {
            executeSql(
                connection, "UPDATE stock SET depot = (@n := COALESCE(@n, 0) + 1) WHERE id = 2");
            executeSql(connection, WRITE);
          };
      runAfterUndo(WRITE, Scope.LOCAL, inTransaction(count));
      assertThat(database.queryRows("SELECT depot FROM stock WHERE id = 2")).containsExactly("1");
    }
  }

  private static ConnectionAction createTimedWrite(String sql) {
    return connection -> {
      try (Statement statement = connection.createStatement()) {
        statement.setQueryTimeout(1);
        statement.execute(sql);
      }
    };
  }

  private void assertUnskippedRows(Scope scope, String query, String... expectedIds) {
    ConnectionAction action =
        connection ->
            assertThat(queryStrings(connection, query + " FOR UPDATE SKIP LOCKED"))
                .as(query)
                .containsExactly(expectedIds);
    startReader(scope, inTransaction(action)).join();
    WrappedDatabase.createWait().until(() -> wrapped.readStatus().lockCount() == 1);
  }
}
