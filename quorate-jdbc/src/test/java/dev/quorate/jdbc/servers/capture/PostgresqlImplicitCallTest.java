package dev.quorate.jdbc.servers.capture;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.dialect.StoredCode;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.migrations.PostgresqlDefinitionTest;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Functions that PostgreSQL calls although neither a statement nor a view has their call. */
@EnumSource(names = "POSTGRESQL")
final class PostgresqlImplicitCallTest extends EngineTest {
  private static final String UPDATE = "UPDATE stock SET quantity = 1 WHERE id = 1";
  private static final String READ = "SELECT * FROM rate";
  private static final String CREATE_OPERATOR =
      "CREATE OPERATOR ### (FUNCTION = log_pair, LEFTARG = INT, RIGHTARG = INT)";

  /** A predefined role that is subject to row-level security, unlike the pool's superuser. */
  private static final String SET_ROLE = "SET LOCAL ROLE pg_read_all_data";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return DataSourceOptions.builder()
        .declareCheckSafe("stock_check")
        .declareCheckSafe("stock_id_check")
        .declareFunctionSafe("log_safely");
  }

  @BeforeEach
  void cacheDefinitions() throws SQLException {
    createStock();
    String write =
        " LANGUAGE sql SECURITY DEFINER AS 'INSERT INTO ledger DEFAULT VALUES RETURNING %s'";
    database.execute(
        "CREATE TABLE ledger (id SERIAL)",
        "CREATE TYPE color AS ENUM ('red')",
        "CREATE TABLE rate (n INT, color color)",
        "INSERT INTO rate VALUES (1, 'red')",
        "CREATE FUNCTION log_value(INT) RETURNS BOOL" + write.formatted("true"),
        "CREATE FUNCTION log_safely(INT) RETURNS BOOL" + write.formatted("true"),
        "CREATE FUNCTION log_pair(INT, INT) RETURNS INT" + write.formatted("1"),
        "CREATE FUNCTION log_color(color) RETURNS INT" + write.formatted("1"));
    wrapped.assertUndone("stock", READ, UPDATE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE OPERATOR ### (FUNCTION = log_pair, LEFTARG = INT, RIGHTARG = INT) | SELECT 1 ### 2
          CREATE OPERATOR ### (FUNCTION = log_pair, LEFTARG = INT, RIGHTARG = INT) | SELECT n###2 FROM rate
          CREATE OPERATOR ### (FUNCTION = log_pair, LEFTARG = INT, RIGHTARG = INT) | DELETE FROM stock WHERE depot = 1 ### 2
          CREATE OPERATOR ### (FUNCTION = log_pair, LEFTARG = INT, RIGHTARG = INT); CREATE VIEW v AS SELECT 1 ### 2 | SELECT * FROM v
          CREATE OPERATOR ### (FUNCTION = log_pair, LEFTARG = INT, RIGHTARG = INT); ALTER TABLE stock ALTER depot SET DEFAULT 1 ### 2 | INSERT INTO stock VALUES (4)
          CREATE FUNCTION log_equal(color, INT) RETURNS BOOL RETURN log_value(1); CREATE OPERATOR = (FUNCTION = log_equal, LEFTARG = color, RIGHTARG = INT) | SELECT n FROM rate WHERE color IN (1)
          CREATE CAST (color AS INT) WITH FUNCTION log_color AS IMPLICIT | SELECT n + color FROM rate
          CREATE AGGREGATE total(INT) (SFUNC = log_pair, STYPE = INT) | SELECT total(n) FROM rate
          CREATE FUNCTION log_row(rate) RETURNS BOOL RETURN log_value(1) | SELECT r.log_row FROM rate r
          ALTER TABLE stock ADD CHECK (log_value(id)) NOT VALID | UPDATE stock SET quantity = 1 WHERE id = 1
          ALTER TABLE stock ADD CHECK (log_value(id)) NOT VALID | DELETE FROM stock WHERE id = 1
          CREATE FUNCTION log_inside(INT) RETURNS BOOL LANGUAGE sql STABLE AS 'SELECT log_value(1)'; ALTER TABLE stock ADD CHECK (log_inside(id)) NOT VALID | INSERT INTO stock VALUES (4)
          CREATE TABLE t (id INT PRIMARY KEY REFERENCES stock ON DELETE CASCADE); INSERT INTO t VALUES (1); ALTER TABLE t ADD CHECK (log_value(id)) NOT VALID | DELETE FROM stock WHERE id = 1
          CREATE TABLE t (id INT PRIMARY KEY) PARTITION BY LIST (id); CREATE TABLE t_0 PARTITION OF t (CHECK (log_value(id))) DEFAULT | INSERT INTO t VALUES (1)
          CREATE DOMAIN amount AS INT CHECK (log_value(VALUE)) | SELECT CAST(1 AS Amount)
          CREATE DOMAIN amount AS INT CHECK (log_value(VALUE)) | UPDATE stock SET quantity = 1::amount WHERE id = 1
          CREATE DOMAIN amount AS INT CHECK (log_value(VALUE)); CREATE DOMAIN price AS amount; CREATE TABLE t (id INT PRIMARY KEY, prices price[]) | INSERT INTO t VALUES (1, '{1}')
          CREATE DOMAIN amount AS INT CHECK (log_value(VALUE)); CREATE TYPE pair AS (a amount); CREATE TABLE t (id INT PRIMARY KEY, p pair) | INSERT INTO t VALUES (1, '(1)')
          CREATE DOMAIN amount AS INT CHECK (log_value(VALUE)); CREATE TABLE t (prices amount[]) | SELECT * FROM t WHERE prices = '{1}'
          CREATE FUNCTION get_flag() RETURNS BOOL LANGUAGE sql STABLE AS 'SELECT log_value(1)' | SELECT get_flag()
          CREATE FUNCTION get_flag() RETURNS BOOL STABLE RETURN log_value(1) | SELECT get_flag(), log_safely(1)
          CREATE FUNCTION log_any(q TEXT, OUT b BOOL) LANGUAGE plpgsql STABLE AS 'BEGIN EXECUTE q INTO b; END' | SELECT log_any('SELECT log_value(1)')
          """)
  void writingFunctionIsRefusedBeforeItRuns(String ddl, String sql) throws SQLException {
    database.execute(ddl);

    assertRefusedBeforeCall(connection -> executeSql(connection, sql));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          log_value(n)                      | SELECT * FROM rate
          log_value(n)                      | SELECT * FROM rate_view
          (SELECT is_logged FROM log_view)  | SELECT * FROM rate
          """)
  void writingPolicyIsRefusedBeforeItRuns(String condition, String sql) throws SQLException {
    database.execute(
        "CREATE VIEW rate_view WITH (security_invoker) AS " + READ,
        "CREATE VIEW log_view AS SELECT log_value(1) AS is_logged");
    wrapped.assertUndone("stock", sql, UPDATE);
    createPolicy(condition);

    assertRefusedBeforeCall(
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, SET_ROLE);
          executeSql(connection, sql);
          connection.commit();
        });
  }

  @Test
  void policyCreatedAfterSnapshotIsRefusedBeforeItRuns() throws SQLException {
    assertRefusedBeforeCall(
        connection -> {
          connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          connection.setAutoCommit(false);
          executeSql(connection, SET_ROLE);
          executeSql(connection, "SELECT * FROM stock");
          createPolicy("log_value(n)");
          executeSql(connection, READ);
          connection.commit();
        });
  }

  @Test
  void redefinedCheckFunctionIsRefusedBeforeItRuns() throws SQLException {
    String function = "CREATE OR REPLACE FUNCTION log_later(INT) RETURNS BOOL RETURN ";
    database.execute(function + "true", "ALTER TABLE stock ADD CHECK (log_later(id))");
    wrapped.assertUndone("stock", UPDATE);
    database.execute(function + "log_value(1)");

    assertRefusedBeforeCall(connection -> executeSql(connection, UPDATE));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LANGUAGE sql AS 'SELECT 1 ### 2 = 1'",
        "RETURN 1 ### 2 = 1",
        "LANGUAGE sql AS 'SELECT n = 1 FROM operator_view'",
        "LANGUAGE sql AS 'SELECT s.log_row FROM stock s'",
        "LANGUAGE sql SET role = pg_read_all_data AS 'SELECT n = 1 FROM rate'",
        "SET role = pg_read_all_data RETURN (SELECT n = 1 FROM rate)"
      })
  void helperWithImplicitCallIsRefusedBeforeItRuns(String definition) throws SQLException {
    createPolicy("log_value(n)");
    database.execute(
        CREATE_OPERATOR,
        "CREATE VIEW operator_view AS SELECT 1 ### 2 AS n",
        "CREATE FUNCTION log_row(stock) RETURNS BOOL RETURN log_value(1)",
        "CREATE FUNCTION is_valid() RETURNS BOOL " + definition,
        "ALTER TABLE stock ADD CHECK (is_valid()) NOT VALID");

    assertRefusedBeforeCall(connection -> executeSql(connection, UPDATE));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE FUNCTION sqrt(INT) RETURNS INT LANGUAGE sql AS 'SELECT log_pair(1, 2)'",
        "CREATE OR REPLACE VIEW number AS SELECT log_pair(1, 2) AS n",
        "DROP VIEW number; ALTER VIEW logged_number RENAME TO number"
      })
  void newCalleeOfHelperIsRefusedBeforeItRuns(String ddl) throws SQLException {
    database.execute(
        "CREATE VIEW number AS SELECT 1 AS n",
        "CREATE VIEW logged_number AS SELECT log_pair(1, 2) AS n",
        "CREATE FUNCTION is_valid() RETURNS BOOL LANGUAGE sql AS 'SELECT sqrt(n) = 1 FROM number'",
        "ALTER TABLE stock ADD CHECK (is_valid())");
    wrapped.assertUndone("stock", UPDATE);
    database.execute(ddl);

    assertRefusedBeforeCall(connection -> executeSql(connection, UPDATE));
  }

  @ParameterizedTest
  @CsvSource({
    "false, SELECT n ### 2 FROM rate",
    "true, SELECT n ### 2 FROM rate",
    "false, DELETE FROM stock WHERE id = 1 AND 1 ### 2 = 0",
    "true, DELETE FROM stock WHERE id = 1 AND 1 ### 2 = 0"
  })
  void operatorThatIsDroppedBeforeCommitIsRefusedBeforeItRuns(boolean isRepeatableRead, String sql)
      throws SQLException {
    assertRefusedBeforeCall(
        connection -> {
          if (isRepeatableRead) {
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          }
          connection.setAutoCommit(false);
          executeSql(connection, READ);
          executeSql(connection, UPDATE);
          database.execute(CREATE_OPERATOR);
          executeSql(connection, sql);
          database.execute("DROP OPERATOR ### (INT, INT)");
          connection.commit();
        });
  }

  @Test
  void insertAndDeleteDuringUpsertAreRefusedBeforeTheyRun() throws SQLException {
    database.execute(
        "CREATE FUNCTION log_rate() RETURNS INT LANGUAGE sql"
            + " AS 'DELETE FROM rate; INSERT INTO rate VALUES (2) RETURNING n'",
        "CREATE FUNCTION get_rate() RETURNS INT LANGUAGE sql STABLE AS 'SELECT log_rate()'");

    wrapped.assertRefused(
        "rate",
        "INSERT INTO stock VALUES (4, get_rate()) ON CONFLICT DO NOTHING",
        "log_rate through the function get_rate()");
  }

  @Test
  void streamedWriteAroundFailedStatementIsRefusedBeforeItRuns() throws SQLException {
    database.execute("CREATE FUNCTION is_valid(n INT) RETURNS BOOL STABLE RETURN log_value(n)");

    assertRefusedBeforeCall(
        connection -> {
          streamRows(
              connection,
              "SELECT n < 3 OR is_valid(n) FROM generate_series(1, 3) n",
              unused -> {
                Savepoint savepoint = connection.setSavepoint();
                assertThatThrownBy(() -> executeSql(connection, "SELECT 1 / 0"))
                    .hasMessageContaining("division by zero");
                connection.rollback(savepoint);
              });
          connection.commit();
        });
  }

  /** The wrapper reads the catalog on such a connection of the pool while phase two is busy. */
  @Test
  void lookupUnderRepeatableReadUpdatesImplicitCalls() throws SQLException {
    database.execute(CREATE_OPERATOR);
    try (Connection connection = DriverManager.getConnection(database.getUrl())) {
      StoredCode storedCode =
          Dialects.findProvider(connection.getMetaData()).createDialect(connection).getStoredCode();
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      connection.setAutoCommit(false);

      storedCode.findFunctions(connection, List.of("abs"));

      assertThat(storedCode.getImplicitCalls()).isNotEmpty();
    }
  }

  /** The system view that the wrapper tests its parser on gets a tree without the known names. */
  @Test
  void unrecognizedParseTreeFormatIsRefused() throws SQLException {
    String replaceTree =
        "UPDATE pg_rewrite SET ev_action = (SELECT ev_action FROM saved_rule"
            + " WHERE ev_class = '%s'::regclass) WHERE ev_class = 'pg_views'::regclass";
    database.execute(
        "CREATE VIEW number AS SELECT 1",
        "CREATE FUNCTION get_number() RETURNS INT STABLE RETURN 1",
        "CREATE TABLE saved_rule AS SELECT ev_class, ev_action FROM pg_rewrite",
        replaceTree.formatted("number"));
    try {
      wrapped.assertRefused("stock", "SELECT * FROM number", "parse tree format");
      wrapped.assertRefused("stock", "SELECT get_number()", "get_number");
      wrapped.assertUndone("stock", READ, UPDATE);
    } finally {
      database.execute(replaceTree.formatted("pg_views"));
    }
  }

  @Test
  void extensionsAndReadOnlyHelpersAreAccepted() throws SQLException {
    database.execute(
        "CREATE EXTENSION IF NOT EXISTS citext",
        "CREATE EXTENSION IF NOT EXISTS hstore",
        "CREATE EXTENSION IF NOT EXISTS pg_trgm",
        "CREATE FUNCTION get_tenant() RETURNS INT LANGUAGE plpgsql"
            + " AS $$BEGIN RETURN coalesce(current_setting('app.tenant', true), '1'); END$$",
        "CREATE FUNCTION is_tenant(n INT) RETURNS BOOL LANGUAGE sql AS 'SELECT n = get_tenant()'",
        "CREATE FUNCTION is_email(t TEXT) RETURNS BOOL IMMUTABLE RETURN t LIKE '%@%'",
        "CREATE DOMAIN email AS citext CHECK (is_email(VALUE))",
        "ALTER TABLE stock ADD email email, ADD tags hstore, ADD CHECK (id >= get_tenant())",
        "CREATE FUNCTION quantity(stock) RETURNS BOOL RETURN log_value(1)");
    createPolicy("is_tenant(n) AND current_setting('role') <> ''");

    wrapped.assertUndone(
        "stock",
        READ,
        "UPDATE stock SET email = 'A@b'::email, tags = 'a=>1', quantity = 0 WHERE id = 1",
        "DELETE FROM stock WHERE email = 'a@B' AND tags -> 'a' = '1' AND email % 'a@b'");
  }

  @Test
  void functionDeclaredSafeIsAccepted() throws SQLException {
    database.execute(
        "ALTER TABLE stock ADD CHECK (log_safely(id))",
        "CREATE OPERATOR ### (FUNCTION = log_safely, RIGHTARG = INT)");

    wrapped.assertUndone(
        "stock", "SELECT ### abs(n) FROM rate", "UPDATE stock SET quantity = abs(-1) WHERE id = 1");
  }

  @Test
  void builtInWriterInViewOfHelperIsRefused() throws SQLException {
    database.execute(
        "CREATE VIEW number AS SELECT 1 AS n",
        "CREATE FUNCTION is_valid() RETURNS BOOL LANGUAGE sql AS 'SELECT n = 1 FROM number'",
        "ALTER TABLE stock ADD CHECK (is_valid())");
    wrapped.assertUndone("stock", UPDATE);

    database.execute("CREATE OR REPLACE VIEW number AS SELECT lo_unlink(lo_create(0)) AS n");

    wrapped.assertRefused("stock", UPDATE, "lo_unlink");
  }

  @Test
  void writeDuringLaterFetchIsRefused() throws SQLException {
    database.execute(
        "CREATE FUNCTION is_valid(n INT) RETURNS BOOL LANGUAGE plpgsql STABLE"
            + " AS $$BEGIN RETURN CASE WHEN n < 3 THEN true ELSE %s END; END$$"
                .formatted(formatHiddenCall()));
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          streamRows(connection, "SELECT is_valid(n) FROM generate_series(1, 3) n", unused -> {});

          assertThatThrownBy(connection::commit).hasMessageContaining("has written rows");
        });
    wrapped.rollBack(transaction);
    assertThat(database.dumpTable("ledger")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "SELECT log_safely(1)",
    "UPDATE stock SET depot = 0 WHERE id = 1 AND log_safely(1)",
    "INSERT INTO stock VALUES (1)"
  })
  void safeOrFailedWriteIsNotAttributedToStreamedResult(String sql) throws SQLException {
    ConnectionAction rowAction =
        connection -> {
          Savepoint savepoint = connection.setSavepoint();
          Throwable failure = catchThrowable(() -> executeSql(connection, sql));
          assertThat(failure != null).isEqualTo(sql.startsWith("INSERT"));
          if (failure != null) {
            connection.rollback(savepoint);
          }
          executeSql(connection, UPDATE);
        };
    wrapped.assertUndone(
        List.of("stock"),
        connection -> {
          streamRows(connection, "SELECT abs(id) FROM stock", rowAction);
          connection.commit();
        });
  }

  @Test
  void writeThatAutosaveKeepsAbortsTransaction() throws Exception {
    try (WrappedDatabase autosave =
        WrappedDatabase.createWithUrlOptions(engine, "&autosave=always")) {
      autosave
          .getDatabase()
          .execute(
              "CREATE TABLE ledger (id SERIAL)",
              "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT NOT NULL)",
              "INSERT INTO stock VALUES (1, 10)",
              "CREATE FUNCTION is_valid(n INT) RETURNS BOOL LANGUAGE sql STABLE AS $$SELECT %s$$"
                  .formatted(formatHiddenCall()));
      GlobalTransaction transaction = autosave.beginTransaction();
      autosave.runInTransaction(
          transaction,
          connection -> {
            connection.setAutoCommit(false);
            assertThatThrownBy(() -> executeSql(connection, "INSERT INTO stock VALUES (1, abs(1))"))
                .hasMessageContaining("duplicate key");
            executeSql(connection, UPDATE);
            assertThatThrownBy(
                    () ->
                        executeSql(
                            connection, "UPDATE stock SET quantity = NULL WHERE is_valid(id)"))
                .hasMessageContaining("a function that has written rows");

            assertThatThrownBy(connection::commit).hasMessageContaining("is aborted");
          });
      autosave.rollBack(transaction);
      assertThat(autosave.getDatabase().dumpTable("ledger")).isEmpty();
    }
  }

  private static void streamRows(Connection connection, String sql, ConnectionAction rowAction)
      throws Exception {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(1);
      for (ResultSet rows = statement.executeQuery(sql); rows.next(); ) {
        rowAction.runAction(connection);
      }
    }
  }

  /** Returns a condition whose write only the counters reveal, because a C function calls it. */
  private String formatHiddenCall() throws SQLException {
    database.execute(PostgresqlDefinitionTest.HIDDEN_QUERY_FUNCTION);
    return "run_query('SELECT %s.log_' || 'value(1)', false, true, '') IS NOT NULL"
        .formatted(database.getName());
  }

  private void createPolicy(String condition) throws SQLException {
    database.execute(
        "ALTER TABLE rate ENABLE ROW LEVEL SECURITY",
        "CREATE POLICY tenant ON rate USING (" + condition + ")");
  }

  /** The sequence of {@code ledger} also reveals an insert that was rolled back. */
  private void assertRefusedBeforeCall(ConnectionAction action) throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    Throwable failure = catchThrowable(() -> wrapped.runInTransaction(transaction, action));
    wrapped.rollBack(transaction);
    assertThat(database.dumpTable("ledger")).as("committed writes").isEmpty();
    assertThat(database.queryRows("SELECT 1 FROM ledger_id_seq WHERE is_called"))
        .as("rolled-back writes")
        .isEmpty();
    assertThat(failure)
        .isInstanceOf(SQLFeatureNotSupportedException.class)
        .hasMessageContaining("the function log_");
  }
}
