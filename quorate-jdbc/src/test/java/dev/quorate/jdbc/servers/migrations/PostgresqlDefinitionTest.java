package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.PausePoint;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.SqlWrite;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.jdbc.PgConnection;

/** Definitions that change what a write does, added while the wrapper has the table cached. */
@MethodSource("listEngines")
public final class PostgresqlDefinitionTest extends EngineTest {
  /** Its volatility is wrong, so only the count of written rows reveals what it runs. */
  public static final String HIDDEN_QUERY_FUNCTION =
      "CREATE OR REPLACE FUNCTION public.run_query(text, bool, bool, text) RETURNS xml STABLE LANGUAGE internal AS 'query_to_xml'";

  public static Stream<Engine> listEngines() {
    return Stream.of(Engine.POSTGRESQL);
  }

  @BeforeEach
  void cacheDefinition() throws Exception {
    createStock();
    wrapped.assertUndone("stock", "UPDATE stock SET quantity = 1 WHERE id = 1");
  }

  @Test
  void triggerThatCommitsWhileWriteWaitsIsRefused() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection migration = DriverManager.getConnection(database.getUrl())) {
      migration.setAutoCommit(false);
      Queries.executeSql(
          migration,
          "CREATE TRIGGER skip BEFORE UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION suppress_redundant_updates_trigger()");
      CompletableFuture<Void> write =
          wrapped.executeAsync(transaction, "UPDATE stock SET quantity = 1 WHERE id = 1");
      createWait()
          .until(
              () ->
                  !database
                      .queryRows(
                          "SELECT 1 FROM pg_locks WHERE relation = 'stock'::regclass AND NOT granted")
                      .isEmpty());
      migration.commit();
      assertThatThrownBy(write::join).hasMessageContaining("its triggers [skip]");
    }
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("10");
  }

  /** The server has a generic plan of the write by then, which no longer evaluates the check. */
  @ParameterizedTest
  @ValueSource(
      ints = {Connection.TRANSACTION_READ_COMMITTED, Connection.TRANSACTION_REPEATABLE_READ})
  void preparedWriteIsRefusedBeforeNewTriggerFires(int isolationLevel) throws Exception {
    database.execute(
        "CREATE SEQUENCE calls",
        "CREATE FUNCTION count_call() RETURNS trigger LANGUAGE plpgsql"
            + " AS $$BEGIN PERFORM nextval('calls'); RETURN NULL; END$$");
    SqlWrite write =
        new SqlWrite(
            "UPDATE stock SET quantity = quantity + 1 WHERE id = ?", List.of(List.of(1)), false);
    // The refusal starts the undo of the earlier writes, which would fire the trigger.
    wrapped.getInstance().stopClusterDeliveries();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setTransactionIsolation(isolationLevel);
          connection.setAutoCommit(false);
          for (int index = 0; index < 12; index++) {
            write.execute(connection);
            connection.commit();
          }
          database.execute(
              "CREATE TRIGGER counter BEFORE UPDATE ON stock EXECUTE FUNCTION count_call()");
          assertThatThrownBy(() -> write.execute(connection))
              .hasMessageContaining("its triggers [counter]");
        });
    assertThat(database.queryRows("SELECT 1 FROM calls WHERE is_called")).isEmpty();
    database.execute("DROP TRIGGER counter ON stock");
    wrapped.getInstance().resumeClusterDeliveries();
    wrapped.rollBack(transaction);
  }

  @ParameterizedTest
  @ValueSource(
      ints = {Connection.TRANSACTION_READ_COMMITTED, Connection.TRANSACTION_REPEATABLE_READ})
  void preparedWriteSurvivesNewColumn(int isolationLevel) throws Exception {
    SqlWrite write =
        new SqlWrite(
            "UPDATE stock SET quantity = quantity + 1 WHERE id = ?", List.of(List.of(1)), false);
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setTransactionIsolation(isolationLevel);
          for (int index = 0; index < 12; index++) {
            write.execute(connection);
          }
          database.execute("ALTER TABLE stock ADD note INT");
          write.execute(connection);
        });
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("10");
  }

  /**
   * The session has not reported those rows yet, and the first count of the branch omits their
   * table.
   */
  @Test
  void earlierWriteToNewTableIsNotAttributedToFunction() throws Exception {
    database.execute("CREATE TABLE ledger (n INT)");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          try (TransactionContext.Scope ignored = TransactionContext.join(null)) {
            Queries.executeSql(
                connection.unwrap(PgConnection.class), "INSERT INTO ledger VALUES (1)");
          }
          Queries.executeSql(connection, "UPDATE stock SET quantity = 1 WHERE id = 1");
        });
    transaction.commit();
    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("1");
  }

  /** One write takes one command id, so this fails if the wrapper expects one too many. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT * FROM stock WHERE id = 1 FOR UPDATE",
        "SELECT * FROM stock WHERE false FOR SHARE",
        "UPDATE stock SET depot = 5 WHERE id = 9",
        "DELETE FROM stock WHERE false",
        "INSERT INTO stock (id) VALUES (4)"
      })
  void singleWriteOfReplacedFunctionIsRefused(String otherSql) throws Exception {
    String function = "CREATE OR REPLACE FUNCTION get_number() RETURNS INT LANGUAGE sql ";
    database.execute("CREATE TABLE ledger (n INT)", function + "STABLE AS 'SELECT 1'");
    WrappedDatabase.ConnectionAction action =
        connection -> {
          connection.setAutoCommit(false);
          Queries.executeSql(connection, otherSql);
          Queries.executeSql(connection, "SELECT get_number()");
          Queries.executeSql(connection, "UPDATE stock SET quantity = 1 WHERE id = 1");
          connection.commit();
        };
    wrapped.assertUndone(List.of("stock"), action);
    database.execute(function + "AS 'INSERT INTO ledger VALUES (1); SELECT 1'");
    GlobalTransaction transaction = wrapped.beginTransaction();

    assertThatThrownBy(() -> wrapped.runInTransaction(transaction, action))
        .hasMessageContaining("get_number, which may write");

    wrapped.rollBack(transaction);
    assertThat(database.dumpTable("ledger")).isEmpty();
  }

  @Test
  void newRuleIsRefused() throws Exception {
    database.execute(
        "CREATE TABLE ledger (stock_id INT)",
        "CREATE RULE audit AS ON UPDATE TO stock DO ALSO INSERT INTO ledger VALUES (NEW.id)");
    wrapped.assertRefused("ledger", "UPDATE stock SET quantity = 1 WHERE id = 1", "rewrite rules");
  }

  @Test
  void newOrRedefinedDefaultIsRefused() throws Exception {
    String insert = "INSERT INTO stock (id) VALUES (4)";
    String function = "CREATE OR REPLACE FUNCTION %s() RETURNS INT LANGUAGE sql %s";
    String writingBody = "AS 'UPDATE stock SET quantity = 0; SELECT 1'";
    database.execute(
        function.formatted("take_number", writingBody),
        function.formatted("get_number", "STABLE AS 'SELECT 1'"),
        "ALTER TABLE stock ALTER depot SET DEFAULT take_number()");
    wrapped.assertRefused("stock", insert, "take_number in a column default");

    database.execute("ALTER TABLE stock ALTER depot SET DEFAULT get_number()");
    wrapped.assertUndone("stock", insert);
    database.execute(function.formatted("get_number", writingBody));
    wrapped.assertRefused("stock", insert, "get_number in a column default");
  }

  @Test
  void newTableEarlierInSearchPathIsUndone() throws Exception {
    String update = "UPDATE stock SET quantity = 1 WHERE id = 1";
    try (ScratchDatabase other = new ScratchDatabase(engine)) {
      String setPath = "SET search_path = " + other.getName() + ", " + database.getName();
      wrapped.assertUndone("stock", setPath, update);
      other.execute(
          "CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INT, depot INT)",
          "INSERT INTO stock VALUES (1, 5, 1)");

      wrapped.assertUndone(other.getName() + ".stock", setPath, update);
    }
  }

  @Test
  void newViewEarlierInSearchPathIsRefused() throws Exception {
    try (ScratchDatabase other = new ScratchDatabase(engine)) {
      other.execute(
          "CREATE TABLE ledger (n INT)",
          "CREATE FUNCTION take_number() RETURNS INT LANGUAGE sql"
              + " AS 'INSERT INTO ledger VALUES (1); SELECT 1'");
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.runInTransaction(
          transaction,
          connection -> {
            Queries.executeSql(
                connection, "SET search_path = " + other.getName() + ", " + database.getName());
            connection.setAutoCommit(false);
            Queries.executeSql(connection, "SELECT * FROM stock");
            other.execute("CREATE VIEW stock AS SELECT take_number()");

            assertThatThrownBy(() -> Queries.executeSql(connection, "SELECT * FROM stock"))
                .hasMessageContaining("in the view stock");
          });
      wrapped.rollBack(transaction);
      assertThat(other.dumpTable("ledger")).isEmpty();
    }
  }

  /**
   * Creates a better match than the built-in function around each call of the driver in turn. A
   * domain's constraint leaves the statement without a code guard, so that its writes are counted.
   */
  @ParameterizedTest
  @CsvSource({
    "SELECT sqrt(id) FROM stock WHERE id = 1, true",
    "SELECT sqrt(id) FROM stock WHERE id = 1, false",
    "UPDATE stock SET depot = 8 + sqrt(id) WHERE id = 1, true",
    "UPDATE stock SET depot = 8 + sqrt(id) WHERE id = 1, false"
  })
  void functionThatExistsOnlyDuringStatementIsRefused(String sql, boolean hasGuard)
      throws Exception {
    if (!hasGuard) {
      database.execute("CREATE DOMAIN positive AS INT CHECK (VALUE > 0)");
    }
    List<String> initialRows = database.dumpTable("stock");
    PausePoint pausePoint = wrapped.getInstance().getPausePoint();
    database.execute("CREATE SEQUENCE calls");
    StringBuilder failures = new StringBuilder();
    boolean isPaused = true;
    for (int callCount = 0; isPaused; callCount++) {
      GlobalTransaction warmup = wrapped.beginTransaction();
      wrapped.execute(warmup, sql);
      wrapped.rollBack(warmup);
      GlobalTransaction transaction = wrapped.beginTransaction();
      pausePoint.pauseAfter(callCount);
      CompletableFuture<Throwable> work =
          wrapped.executeAsync(transaction, sql).handle((result, failure) -> failure);
      isPaused = pausePoint.waitUntilPaused(work);

      database.execute(
          "CREATE FUNCTION sqrt(INT) RETURNS float8 LANGUAGE sql"
              + " AS 'UPDATE stock SET quantity = 0 WHERE id = 2; SELECT sign(nextval(''calls''))'");
      pausePoint.resumeForOneCall();
      pausePoint.waitUntilPaused(work);
      database.execute("DROP FUNCTION sqrt(INT)");
      pausePoint.resume();

      failures.append(work.join());
      wrapped.rollBack(transaction);
      assertThat(database.dumpTable("stock")).isEqualTo(initialRows);
    }
    assertThat(database.queryRows("SELECT 1 FROM calls WHERE is_called")).hasSize(hasGuard ? 0 : 1);
    if (!hasGuard) {
      assertThat(failures).contains("a function that has written rows");
    }
  }

  @Test
  void writeToTableNewerThanSnapshotIsCounted() throws Exception {
    database.execute(
        "CREATE FUNCTION take_number() RETURNS INT LANGUAGE plpgsql"
            + " AS 'BEGIN INSERT INTO ledger VALUES (1); RETURN 1; END'",
        HIDDEN_QUERY_FUNCTION,
        "CREATE FUNCTION get_number() RETURNS INT LANGUAGE sql STABLE"
            + " AS $$SELECT 1 FROM run_query('SELECT take_' || 'number()', false, true, '')$$");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          connection.setAutoCommit(false);
          Queries.executeSql(connection, "SELECT * FROM stock");
          database.execute("CREATE TABLE ledger (n INT)");

          Queries.executeSql(connection, "SELECT get_number()");
          assertThatThrownBy(connection::commit)
              .hasMessageContaining("a function that has written rows");
        });
    wrapped.rollBack(transaction);
    assertThat(database.dumpTable("ledger")).isEmpty();
  }

  /** No rollback reverts {@code nextval}, so the sequence shows whether the trigger has run. */
  @Test
  void triggerOfPartitionThatCommitsWhileWriteWaitsDoesNotRun() throws Exception {
    database.execute(
        "CREATE TABLE event (id INT PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE event_0 PARTITION OF event FOR VALUES FROM (0) TO (10)",
        "CREATE SEQUENCE call_count",
        "CREATE FUNCTION count_call() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN"
            + " UPDATE stock SET quantity = nextval('call_count'); RETURN NEW; END $$");
    wrapped.assertUndone("event", "INSERT INTO event VALUES (1)");
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection migration = DriverManager.getConnection(database.getUrl())) {
      migration.setAutoCommit(false);
      Queries.executeSql(
          migration,
          "CREATE TRIGGER count_call BEFORE INSERT ON event_0 FOR EACH ROW EXECUTE FUNCTION count_call()");
      CompletableFuture<Void> write =
          wrapped.executeAsync(transaction, "INSERT INTO event VALUES (1)");
      String waitQuery =
          "SELECT 1 FROM pg_locks WHERE relation = 'event_0'::regclass AND NOT granted";
      createWait().until(() -> !database.queryRows(waitQuery).isEmpty());
      migration.commit();
      Throwable failure = catchThrowable(write::join);
      wrapped.rollBack(transaction);
      assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1"))
          .containsExactly("10");
      assertThat(database.queryRows("SELECT 1 FROM call_count WHERE is_called")).isEmpty();
      assertThat(failure).hasMessageContaining("its triggers [count_call]");
    }
  }

  @Test
  void capturedWritesAreNotAttributedToFunction() throws Exception {
    database.execute(
        "CREATE TABLE line (id INT PRIMARY KEY REFERENCES stock ON DELETE CASCADE,"
            + " spare_id INT REFERENCES stock ON DELETE SET NULL, note TEXT) PARTITION BY HASH (id)",
        "CREATE TABLE line_0 PARTITION OF line FOR VALUES WITH (MODULUS 1, REMAINDER 0)",
        "INSERT INTO line VALUES (1, 1), (2, 1)");

    wrapped.assertUndone(
        "line",
        "UPDATE line SET note = repeat('a', 1000000)",
        "INSERT INTO line VALUES (2), (3) ON CONFLICT (id) DO UPDATE SET note = lower('B')",
        "DELETE FROM stock WHERE id = abs(-1)");
  }

  /** An index expression pauses the upsert between its check for a conflict and its index entry. */
  @Test
  void speculativeRowOfUpsertIsNotAttributedToFunction() throws Exception {
    database.execute(
        "CREATE FUNCTION wait_for_lock(n INT) RETURNS INT LANGUAGE plpgsql IMMUTABLE"
            + " AS 'BEGIN PERFORM pg_advisory_xact_lock(n); RETURN n; END'",
        "CREATE INDEX ON stock (wait_for_lock(id))",
        "ALTER TABLE stock ADD UNIQUE (quantity)",
        "SELECT pg_advisory_lock(4)");
    GlobalTransaction transaction = wrapped.beginTransaction();
    CompletableFuture<Void> upsert =
        wrapped.executeAsync(
            transaction, "INSERT INTO stock VALUES (4, abs(40)) ON CONFLICT DO NOTHING");
    createWait()
        .until(() -> !database.queryRows("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());

    database.execute("INSERT INTO stock VALUES (5, 40)", "SELECT pg_advisory_unlock(4)");

    upsert.join();
    assertThat(database.queryRows("SELECT id FROM stock WHERE id > 3")).containsExactly("5");
    wrapped.rollBack(transaction);
  }

  @Test
  void functionRedefinedWhileResultIsStreamedIsRefused() throws Exception {
    String function = "CREATE OR REPLACE FUNCTION get_number(n INT) RETURNS INT LANGUAGE plpgsql ";
    database.execute(function + "STABLE AS 'BEGIN RETURN n; END'");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(1);
            ResultSet rows = statement.executeQuery("SELECT get_number(id) FROM stock");
            database.execute(function + "AS 'BEGIN DELETE FROM stock; RETURN n; END'");
            // A new table lock makes the session notice the new definition.
            Queries.executeSql(connection, "SELECT * FROM quorate_resource");
            rows.next();
            assertThat(rows.next()).isTrue();
          }

          assertThatThrownBy(connection::commit)
              .hasMessageContaining("get_number, which may write");
        });
    wrapped.rollBack(transaction);
    assertThat(database.dumpTable("stock")).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT id / 0 FROM stock", "SELECT abs(id) / 0 FROM stock"})
  void commitOfAbortedReadSucceedsAsInDriver(String failingSql) throws Exception {
    WrappedDatabase.ConnectionAction action =
        connection -> {
          connection.setAutoCommit(false);
          Queries.executeSql(connection, "SELECT * FROM stock");
          assertThatThrownBy(() -> Queries.executeSql(connection, failingSql))
              .hasMessageContaining("division by zero");
          connection.commit();
          assertThat(Queries.queryString(connection, "SELECT count(*) FROM stock")).isEqualTo("3");
        };
    try (Connection plain = DriverManager.getConnection(database.getUrl())) {
      action.runAction(plain);
    }
    GlobalTransaction transaction = wrapped.beginTransaction();

    wrapped.runInTransaction(transaction, action);

    transaction.commit();
  }

  @Test
  void commitOfAbortedWriteFails() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          Queries.executeSql(connection, "DELETE FROM stock WHERE id = 1");
          assertThatThrownBy(() -> Queries.executeSql(connection, "SELECT abs(id) / 0 FROM stock"))
              .hasMessageContaining("division by zero");

          assertThatThrownBy(connection::commit).hasMessageContaining("aborted");
        });
    assertThatThrownBy(transaction::commit).isInstanceOf(QuorateException.class);
    wrapped.waitUntilSettled();
  }

  @Test
  void swapUnderDeferrableUniqueKeyIsUndone() throws Exception {
    database.execute("ALTER TABLE stock ADD UNIQUE (quantity) DEFERRABLE");
    wrapped.assertUndone("stock", "UPDATE stock SET quantity = 30 - quantity WHERE id < 3");
  }
}
