package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.internal.product.Queries.queryStrings;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.migration.DdlGuard;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.PausePoint;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL makes a warm statement of PostgreSQL call a function that writes. It must never run. */
class CodeGuardTest {
  record Change(String name, String setupSql, String statementSql, String changeSql) {
    @Override
    public String toString() {
      return name;
    }
  }

  /** After five executions with custom plans, the server keeps a generic one. */
  private static final int WARMUP_COUNT = 7;

  /** No rollback reverts the sequence. */
  private static final String WRITER =
      " LANGUAGE plpgsql AS $$ BEGIN PERFORM nextval('side_effect'); RETURN %s; END $$;";

  private static final String CALLER =
      " LANGUAGE plpgsql AS $$ BEGIN PERFORM write_row(); RETURN %s; END $$;";

  private static final String HELPER =
      "CREATE FUNCTION helper() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN true; END $$;";
  private static final String REPLACEMENT =
      "CREATE OR REPLACE FUNCTION helper() RETURNS boolean" + WRITER.formatted("true");
  private static final String READ =
      "SELECT amount FROM item WHERE sku LIKE 'a'::varchar AND id > ?";
  private static final String INSERT = "INSERT INTO item (sku, amount) VALUES ('b', ?)";
  private static final String UPDATE = "UPDATE item SET amount = ? + ascii(sku) WHERE id = 1";
  private static final String DOMAIN_CHECK =
      "ALTER DOMAIN quantity ADD CHECK (write_row()) NOT VALID";

  private static final List<Change> CHANGES =
      List.of(
          new Change(
              "view replaces table",
              "",
              READ,
              "ALTER TABLE item RENAME TO former; CREATE VIEW item AS SELECT * FROM former WHERE write_row()"),
          new Change(
              "view earlier in the search path",
              "",
              READ,
              "CREATE SCHEMA early; CREATE VIEW early.item AS SELECT * FROM item WHERE write_row()"),
          new Change(
              "policy",
              "",
              READ,
              "ALTER TABLE item ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY; CREATE POLICY writing ON item USING (write_row())"),
          new Change(
              "operator",
              "CREATE FUNCTION compare_text(varchar, varchar) RETURNS boolean"
                  + WRITER.formatted("true"),
              READ,
              "CREATE OPERATOR ~~ (LEFTARG = varchar, RIGHTARG = varchar, FUNCTION = compare_text)"),
          new Change(
              "cast",
              "CREATE TYPE level AS ENUM ('a'); CREATE FUNCTION convert_level(varchar) RETURNS level"
                  + WRITER.formatted("'a'"),
              "SELECT sku::level FROM item WHERE id > ?",
              "CREATE CAST (varchar AS level) WITH FUNCTION convert_level"),
          new Change(
              "overload of a built-in",
              "",
              "SELECT lower(sku) FROM item WHERE id > ?",
              "CREATE FUNCTION lower(varchar) RETURNS text" + WRITER.formatted("''")),
          new Change(
              "overload in an update",
              "",
              UPDATE,
              "CREATE FUNCTION ascii(varchar) RETURNS int" + WRITER.formatted("1")),
          new Change(
              "immutable overload of a constant",
              "",
              "SELECT lower('a'::varchar) FROM item WHERE id > ?",
              "CREATE FUNCTION lower(varchar) RETURNS text IMMUTABLE" + CALLER.formatted("''")),
          new Change(
              "function replaces column",
              "",
              "SELECT i.flag FROM item i WHERE id > ?",
              "ALTER TABLE item DROP flag; CREATE FUNCTION flag(item) RETURNS boolean"
                  + WRITER.formatted("true")),
          new Change("check", "", INSERT, "ALTER TABLE item ADD CHECK (write_row()) NOT VALID"),
          new Change(
              "replaced check",
              "ALTER TABLE item ADD CONSTRAINT valid CHECK (id > 0)",
              INSERT,
              "ALTER TABLE item DROP CONSTRAINT valid, ADD CHECK (write_row()) NOT VALID"),
          new Change("default", "", INSERT, "ALTER TABLE item ALTER flag SET DEFAULT write_row()"),
          new Change(
              "trigger",
              "CREATE FUNCTION fire() RETURNS trigger" + WRITER.formatted("NULL"),
              INSERT,
              "CREATE TRIGGER writing BEFORE INSERT ON item EXECUTE FUNCTION fire()"),
          new Change(
              "rule",
              "CREATE TABLE audit (flag boolean)",
              INSERT,
              "CREATE RULE writing AS ON INSERT TO item DO ALSO INSERT INTO audit VALUES (write_row())"),
          new Change(
              "first domain constraint",
              "CREATE DOMAIN quantity AS int; ALTER TABLE item ALTER amount TYPE quantity",
              INSERT,
              DOMAIN_CHECK),
          new Change(
              "second domain constraint",
              "CREATE DOMAIN quantity AS int CHECK (VALUE >= 0); ALTER TABLE item ALTER amount TYPE quantity",
              INSERT,
              DOMAIN_CHECK),
          new Change(
              "replaced function", HELPER, "SELECT helper() FROM item WHERE id > ?", REPLACEMENT),
          new Change(
              "replaced function of a view",
              HELPER + "CREATE VIEW items AS SELECT id, helper() FROM item",
              "SELECT * FROM items WHERE id > ?",
              REPLACEMENT),
          new Change(
              "replaced function of a check",
              HELPER + "ALTER TABLE item ADD CHECK (helper())",
              INSERT,
              REPLACEMENT),
          new Change(
              "replaced callee",
              HELPER
                  + "CREATE FUNCTION caller() RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN helper(); END $$",
              "SELECT caller() FROM item WHERE id > ?",
              REPLACEMENT),
          new Change(
              "immutable writer in a default",
              "CREATE FUNCTION folded() RETURNS boolean IMMUTABLE" + CALLER.formatted("true"),
              INSERT,
              "ALTER TABLE item ALTER flag SET DEFAULT folded()"));

  static List<Change> listChanges() {
    return CHANGES;
  }

  @ParameterizedTest
  @MethodSource("listChanges")
  void writingFunctionNeverRuns(Change change) throws Exception {
    assertNeverRuns(change, 1);
  }

  /** The tests' account is a superuser, so the database has an epoch. */
  @ParameterizedTest
  @ValueSource(ints = {0, 5, 11})
  void writingFunctionNeverRunsAfterAnEpoch(int changeIndex) throws Exception {
    assertNeverRuns(CHANGES.get(changeIndex), 0);
  }

  @Test
  void epochOfUncommittedDdlIsNotUsed() throws Exception {
    String query = "SELECT lower(sku) FROM item WHERE id > ?";
    try (WrappedDatabase wrapped = wrapDatabase("", 0)) {
      ScratchDatabase database = wrapped.getDatabase();
      GlobalTransaction transaction = wrapped.beginTransaction();
      database.execute(
          "BEGIN", "CREATE FUNCTION lower(varchar) RETURNS text" + WRITER.formatted("''"));
      wrapped.runInTransaction(transaction, connection -> execute(connection, query));
      database.execute("COMMIT");

      assertThatThrownBy(
              () -> wrapped.runInTransaction(transaction, connection -> execute(connection, query)))
          .isInstanceOf(SQLFeatureNotSupportedException.class);

      wrapped.rollBack(transaction);
      assertThat(database.queryRows("SELECT 1 FROM side_effect WHERE is_called")).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ddlWithDisabledEpochTriggerIsDetected(boolean isEnabledAgain) throws Exception {
    String query = "SELECT lower(sku) FROM item WHERE id > ?";
    String enableSql = "ALTER EVENT TRIGGER quorate_renew_epoch ENABLE ALWAYS";
    try (WrappedDatabase wrapped = wrapDatabase("", 0)) {
      ScratchDatabase database = wrapped.getDatabase();
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.runInTransaction(transaction, connection -> execute(connection, query));
      try {
        database.execute(
            "ALTER EVENT TRIGGER quorate_renew_epoch DISABLE",
            "CREATE FUNCTION lower(varchar) RETURNS text" + WRITER.formatted("''"));
        if (isEnabledAgain) {
          database.execute(enableSql);
        }

        assertThatThrownBy(
                () ->
                    wrapped.runInTransaction(transaction, connection -> execute(connection, query)))
            .isInstanceOf(SQLFeatureNotSupportedException.class);
      } finally {
        database.execute(enableSql);
      }

      wrapped.rollBack(transaction);
      assertThat(database.queryRows("SELECT 1 FROM side_effect WHERE is_called")).isEmpty();
    }
  }

  @Test
  void statementThatWaitsForTheReplacementOfTheEpochSucceeds() throws Exception {
    try (WrappedDatabase wrapped = wrapDatabase("", 0);
        Connection installer = wrapped.getDatabase().createDataSource("").getConnection()) {
      ScratchDatabase database = wrapped.getDatabase();
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.runInTransaction(transaction, connection -> execute(connection, INSERT));
      installer.setAutoCommit(false);
      DdlGuard.installGuard(installer);
      FutureTask<Boolean> write =
          new FutureTask<>(
              () -> {
                wrapped.runInTransaction(transaction, connection -> execute(connection, INSERT));
                return true;
              });
      new Thread(write).start();
      String waiterSql =
          "SELECT 1 FROM pg_locks WHERE NOT granted AND relation = 'quorate_guard.epoch'::regclass";
      createWait().until(() -> !database.queryRows(waiterSql).isEmpty());
      installer.commit();
      write.get();
      transaction.commit();

      assertThat(database.queryRows("SELECT count(*) FROM item")).containsExactly("3");
    }
  }

  @Test
  void statementsOutliveTheRemovalOfTheEpoch() throws Exception {
    try (WrappedDatabase wrapped = wrapDatabase("", 0)) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.runInTransaction(transaction, connection -> execute(connection, INSERT));
      DdlGuard.removeGuard(wrapped.getDatabase().getConnection());
      try {
        wrapped.runInTransaction(transaction, connection -> execute(connection, INSERT));
      } finally {
        DdlGuard.installGuard(wrapped.getDatabase().getConnection());
      }
      transaction.commit();

      assertThat(wrapped.getDatabase().queryRows("SELECT count(*) FROM item")).containsExactly("3");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO item (sku) VALUES (lower(CAST(? AS varchar)))",
        "UPDATE item SET sku = lower(CAST(sku AS varchar)) WHERE id = ?",
        "DELETE FROM item WHERE id = ? AND lower(CAST(sku AS varchar)) <> ''",
        "SELECT lower(CAST(? AS varchar))"
      })
  void functionThatPrecedesABatchLeavesNoRow(String sql) throws Exception {
    assertFunctionLeavesNoRow(sql, 3); // Each entry has the check.
    assertFunctionLeavesNoRow(sql, 65); // An assertion precedes the batch.
  }

  private static void assertFunctionLeavesNoRow(String sql, int entryCount) throws Exception {
    try (WrappedDatabase wrapped =
        wrapDatabase(
            "CREATE TABLE audit (flag boolean); INSERT INTO item (sku) SELECT 'b' FROM generate_series(2, 65)")) {
      ScratchDatabase database = wrapped.getDatabase();
      // The queries around the batch get cached plans, and so do not repeat their checks.
      for (int index = 0; index < WARMUP_COUNT; index++) {
        GlobalTransaction warmup = wrapped.beginTransaction();
        wrapped.runInTransaction(
            warmup,
            connection -> executeBatch(connection, sql.replace("varchar", "text"), entryCount));
        wrapped.rollBack(warmup);
      }
      GlobalTransaction transaction = wrapped.beginTransaction();
      PausePoint pausePoint = wrapped.getInstance().getPausePoint();
      pausePoint.setExecutionListener(
          sentSql -> {
            if (sentSql.contains("lower(")
                && !sentSql.contains("FOR UPDATE")
                && !pausePoint.isPaused()) {
              pausePoint.skipCalls(0);
            }
          });
      CompletableFuture<Void> work =
          wrapped.runAsync(transaction, connection -> executeBatch(connection, sql, entryCount));
      assertThat(pausePoint.waitUntilPaused(work)).isTrue();
      database.execute(
          "CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql AS 'INSERT INTO audit VALUES (true); SELECT $1'");
      pausePoint.resume();

      Throwable failure = catchThrowable(work::join);
      wrapped.rollBack(transaction);

      assertThat(database.queryRows("SELECT * FROM audit")).isEmpty();
      assertThat(failure).hasMessageContaining("is not declared safe");
    }
  }

  /** The driver's message of a failed batch contains the statement, and so the guard. */
  @Test
  void failedBatchIsNoFailureOfTheGuard() throws Exception {
    String sql = "SELECT CAST(sku AS int) FROM item WHERE id = ?";
    try (WrappedDatabase wrapped = wrapDatabase("");
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      assertThatThrownBy(() -> executeBatch(connection, sql))
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("22P02"));
    }
  }

  /** A database of release 0.3 lacks the functions, and the account owns none of the others. */
  @ParameterizedTest
  @CsvSource({"USAGE, 0", "'USAGE, CREATE', 3"})
  void functionsAreOptional(String privileges, String expectedFunctionCount) throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    String name = database.getName();
    database.execute(QuorateSchema.getStatements("postgresql").toArray(String[]::new));
    database.execute(
        "DROP FUNCTION quorate_check_code, quorate_find_code, quorate_mark_plan",
        "CREATE TABLE item (id int PRIMARY KEY, sku varchar, amount int)",
        "INSERT INTO item VALUES (1, 'a', 1)",
        "CREATE ROLE " + name,
        "GRANT %s ON SCHEMA %s TO %2$s".formatted(privileges, name),
        "GRANT ALL ON ALL TABLES IN SCHEMA %s TO %1$s".formatted(name));
    try (WrappedDatabase wrapped =
        new WrappedDatabase(
            database,
            pool -> pool.setConnectionInitSql("SET SESSION AUTHORIZATION " + name),
            DataSourceOptions.builder())) {
      wrapped.assertUndone(List.of("item"), connection -> execute(connection, UPDATE));
      try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
        assertThat(queryString(connection, "SELECT upper(sku) FROM item")).isEqualTo("A");
      }

      assertThat(
              database.queryRows(
                  "SELECT count(*) FROM pg_proc WHERE proowner = '%s'::regrole".formatted(name)))
          .containsExactly(expectedFunctionCount);
    }
  }

  private static void assertNeverRuns(Change change, int prepareThreshold) throws Exception {
    try (WrappedDatabase wrapped = wrapDatabase(change.setupSql, prepareThreshold)) {
      ScratchDatabase database = wrapped.getDatabase();
      GlobalTransaction warmup = wrapped.beginTransaction();
      for (int index = 0; index < WARMUP_COUNT; index++) {
        wrapped.runInTransaction(warmup, connection -> execute(connection, change.statementSql));
      }
      wrapped.rollBack(warmup);
      database.execute(change.changeSql);
      List<String> initialState =
          database.queryRows("SELECT last_value, is_called FROM side_effect");

      // A cached plan may keep its former names, until ANALYZE invalidates it.
      Throwable failure = null;
      for (String sql : List.of("SELECT 1", "ANALYZE " + database.getName() + ".item")) {
        database.execute(sql);
        GlobalTransaction transaction = wrapped.beginTransaction();
        failure =
            catchThrowable(
                () ->
                    wrapped.runInTransaction(
                        transaction, connection -> execute(connection, change.statementSql)));
        wrapped.rollBack(transaction);
      }

      database.execute("DROP SCHEMA IF EXISTS early CASCADE");

      assertThat(failure).isInstanceOf(SQLFeatureNotSupportedException.class);
      assertThat(database.queryRows("SELECT last_value, is_called FROM side_effect"))
          .isEqualTo(initialState);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void transactionIsReplayedAfterHarmlessOverload(boolean isGlobal) throws Exception {
    String query = "SELECT lower(sku) FROM item WHERE id = 1";
    try (WrappedDatabase wrapped =
        wrapDatabase("CREATE TABLE label AS SELECT varchar 'a' AS name")) {
      WrappedDatabase.ConnectionAction action =
          connection -> {
            connection.setAutoCommit(false);
            assertThat(queryString(connection, query)).isEqualTo("a");
            executeSql(connection, "UPDATE item SET amount = amount + 1 WHERE id = 1");
            wrapped
                .getDatabase()
                .execute(
                    "CREATE FUNCTION upper(varchar) RETURNS text IMMUTABLE RETURN 'new'",
                    "ANALYZE label");
            assertThat(queryString(connection, "SELECT upper(name) FROM label")).isEqualTo("new");
            connection.commit();
          };
      WrappedDatabase.ConnectionAction warmup =
          connection -> queryString(connection, "SELECT upper(name) FROM label");
      if (isGlobal) {
        GlobalTransaction transaction = wrapped.beginTransaction();
        wrapped.runInTransaction(transaction, warmup);
        wrapped.runInTransaction(transaction, action);
        transaction.commit();
      } else {
        try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
          warmup.runAction(connection);
          action.runAction(connection);
        }
      }

      assertThat(wrapped.getDatabase().queryRows("SELECT amount FROM item")).containsExactly("2");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/*+ hint */ -- comment\n SELECT sku FROM item",
        "/* a /* nested */ comment */ SELECT sku FROM item",
        "WITH one AS (SELECT sku FROM item) SELECT * FROM one",
        "with recursive one AS (SELECT sku FROM item) SELECT * FROM one",
        "WITH /* comment */ RECURSIVE one AS (SELECT sku FROM item) SELECT * FROM one",
        "(WITH one AS (SELECT sku FROM item) SELECT * FROM one)",
        "SELECT sku FROM item UNION SELECT 'a' ORDER BY 1 LIMIT 1 OFFSET 0;",
        "SELECT {fn lcase(sku)} FROM item",
        "SELECT \"it's\".\"a,b\" FROM (SELECT sku AS \"a,b\" FROM item) AS \"it's\"",
        "VALUES (chr(97))"
      })
  void queryKeepsItsResult(String query) throws Exception {
    try (WrappedDatabase wrapped = wrapDatabase("");
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      assertThat(queryStrings(connection, query)).containsExactly("a");
    }
  }

  /** The check fails at any other level than READ COMMITTED, which would discard it for all. */
  @Test
  void readUncommittedGetsNoGuard() throws Exception {
    try (WrappedDatabase wrapped = wrapDatabase("")) {
      List<Boolean> guardFlags = new CopyOnWriteArrayList<>();
      wrapped
          .getInstance()
          .getPausePoint()
          .setExecutionListener(
              sentSql -> {
                if (sentSql.contains("INSERT INTO item")) {
                  guardFlags.add(sentSql.contains("quorate_check_code"));
                }
              });
      GlobalTransaction transaction = wrapped.beginTransaction();
      for (int level :
          List.of(
              Connection.TRANSACTION_READ_COMMITTED,
              Connection.TRANSACTION_READ_UNCOMMITTED,
              Connection.TRANSACTION_READ_COMMITTED)) {
        wrapped.runInTransaction(
            transaction,
            connection -> {
              connection.setTransactionIsolation(level);
              execute(connection, INSERT);
            });
      }
      wrapped.rollBack(transaction);

      assertThat(guardFlags).containsExactly(guardFlags.get(0), false, guardFlags.get(0));
    }
  }

  @Test
  void maximumIsReadFromItsIndex() throws Exception {
    String setupSql = "INSERT INTO item (amount) SELECT generate_series(1, 5000); ANALYZE item";
    try (WrappedDatabase wrapped = wrapDatabase(setupSql);
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      String countSql =
          "SELECT pg_stat_get_xact_tuples_returned('item'::regclass) + pg_stat_get_xact_tuples_returned('item_pkey'::regclass)";
      connection.setAutoCommit(false);
      long initialCount = Long.parseLong(queryString(connection, countSql));

      assertThat(queryString(connection, "SELECT max(id) FROM item")).isEqualTo("5001");

      assertThat(Long.parseLong(queryString(connection, countSql)) - initialCount).isLessThan(10);
    }
  }

  /** The cached plan of the query for the new rows dates from the empty table. */
  @Test
  void batchReadsItsRowsFromTheIndexOfANewTable() throws Exception {
    String setupSql =
        "CREATE TABLE line (batch_id int, id int, sent_at timestamp DEFAULT now(), PRIMARY KEY (batch_id, id)) WITH (autovacuum_enabled = off)";
    try (WrappedDatabase wrapped = wrapDatabase(setupSql);
        GlobalTransaction transaction = wrapped.beginTransaction()) {
      String countSql = "SELECT pg_stat_get_xact_tuples_returned('line'::regclass)";
      wrapped.runInTransaction(
          transaction,
          connection -> {
            connection.setAutoCommit(false);
            for (int batchId = 0; batchId < WARMUP_COUNT; batchId++) {
              executeBatch(connection, "INSERT INTO line VALUES (" + batchId + ", ?)", 12);
            }
            assertThat(queryString(connection, countSql)).isEqualTo("0");
            connection.commit();
          });
      wrapped.rollBack(transaction);

      assertThat(wrapped.getDatabase().queryRows("SELECT * FROM line")).isEmpty();
    }
  }

  private static WrappedDatabase wrapDatabase(String setupSql) throws Exception {
    return wrapDatabase(setupSql, 1);
  }

  private static WrappedDatabase wrapDatabase(String setupSql, int prepareThreshold)
      throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    database.execute(
        "CREATE TABLE item (id serial PRIMARY KEY, sku varchar, amount int, flag boolean)",
        "INSERT INTO item (sku, amount) VALUES ('a', 1)",
        "CREATE SEQUENCE side_effect",
        "CREATE FUNCTION write_row() RETURNS boolean" + WRITER.formatted("true") + setupSql);
    return new WrappedDatabase(
        database,
        pool ->
            pool.setJdbcUrl(
                pool.getJdbcUrl()
                    .replace(
                        "currentSchema=",
                        "prepareThreshold=" + prepareThreshold + "&currentSchema=early,")),
        DataSourceOptions.builder());
  }

  private static void executeBatch(Connection connection, String sql) throws SQLException {
    executeBatch(connection, sql, 3);
  }

  private static void executeBatch(Connection connection, String sql, int entryCount)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int id = 1; id <= entryCount; id++) {
        statement.setInt(1, id);
        statement.addBatch();
      }
      statement.executeBatch();
    }
  }

  private static void execute(Connection connection, String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setInt(1, 0);
      statement.execute();
    }
  }
}
