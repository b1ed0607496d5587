package dev.quorate.jdbc.servers.prepared;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;

/** Effects that a statement's text does not show, and failures that the driver would misreport. */
class HiddenEffectTest extends PreparedEngineTest {
  @Test
  void localRollbackOfWriteBehindViewPreventsCommit() throws Exception {
    assumeTrue(!engine.isMysql());
    database.execute(
        "CREATE FUNCTION debit_stock() RETURNS int LANGUAGE sql AS '" + DEBIT_SQL + " RETURNING 1'",
        "CREATE VIEW next_item AS SELECT debit_stock()");
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.execute(transaction.getContext(), OTHER_DEBIT_SQL);
      instance.runBound(
          transaction.getContext(),
          connection -> {
            connection.setAutoCommit(false);
            executeSql(connection, "SELECT * FROM next_item");
            connection.rollback();
          });
      assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    }
  }

  @Test
  void savepointOfCommittedTransactionIsNoWriteOfLaterQuery() throws Exception {
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            connection.setAutoCommit(false);
            connection.setSavepoint();
            executeSql(connection, DEBIT_SQL);
            connection.commit();
            for (String sql : List.of("SELECT * FROM stock", "SELECT ascii('a')")) {
              executeSql(connection, sql);
              connection.rollback();
            }
          });
      transaction.commit();
    }
    assertThat(readQuantities()).containsExactly("9", "20");
  }

  @Test
  void searchPathOutlastsLocalTransactionsAfterSetSchema() throws Exception {
    assumeTrue(!engine.isMysql());
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            connection.setSchema("first");
            executeSql(connection, "SET search_path = second");
            connection.setAutoCommit(false);
            for (String sql : List.of("SET LOCAL work_mem = '8MB'", "SET LOCAL search_path = x")) {
              executeSql(connection, sql);
              connection.commit();
              assertThat(queryString(connection, "SHOW search_path")).as(sql).isEqualTo("second");
              executeSql(connection, sql);
              connection.rollback();
              assertThat(queryString(connection, "SHOW search_path")).as(sql).isEqualTo("second");
              connection.rollback(connection.setSavepoint());
              assertThat(queryString(connection, "SHOW search_path")).as(sql).isEqualTo("second");
            }
            executeSql(connection, "SET LOCAL search_path = x");
            connection.setSchema("third");
            connection.commit();
            assertThat(queryString(connection, "SHOW search_path")).isEqualTo("third");
            connection.commit();
          });
    }
  }

  @Test
  void searchPathOutlastsOtherConnectionsSchema() throws Exception {
    assumeTrue(!engine.isMysql());
    for (String setters : List.of("first", "second", "first second")) {
      try (GlobalTransaction transaction = instance.beginTransaction()) {
        instance.runBound(
            transaction.getContext(),
            first -> {
              String poolPath = queryString(first, "SHOW search_path");
              try (Connection second = instance.dataSource.getConnection()) {
                if (setters.contains("first")) {
                  first.setSchema("a");
                }
                if (setters.contains("second")) {
                  second.setSchema("b");
                }
                for (String path : List.of("c", "d")) {
                  executeSql(first, "SET search_path = " + path);
                  second.getSchema();
                  assertThat(queryString(first, "SHOW search_path")).as(setters).isEqualTo(path);
                  assertThat(queryString(second, "SHOW search_path"))
                      .as(setters)
                      .isEqualTo(setters.contains("second") ? "b" : poolPath);
                  assertThat(queryString(first, "SHOW search_path")).as(setters).isEqualTo(path);
                }
              }
            });
      }
    }
  }

  @Test
  void deferredTriggerGetsSettingsOfItsConnection() throws Exception {
    assumeTrue(!engine.isMysql());
    createAuditedTable();
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          first -> {
            executeSql(first, "SET shop.author = 'a'");
            executeSql(first, "INSERT INTO payment VALUES (1)");
            try (Connection second = instance.dataSource.getConnection()) {
              executeSql(second, "INSERT INTO payment VALUES (2)");
              executeSql(first, "INSERT INTO payment VALUES (3)");
              second.setAutoCommit(false);
              executeSql(second, "SELECT 1");
              second.rollback();
            }
          });
      transaction.commit();
    }
    assertThat(database.queryRows("SELECT entry FROM audit ORDER BY 1"))
        .containsExactly("1a", "2", "3a");
  }

  @Test
  void searchPathBeforeSetSchemaDoesNotStayInPool() throws Exception {
    assumeTrue(!engine.isMysql());
    for (String sql : List.of("SET LOCAL search_path = tenant", "SET search_path = tenant")) {
      WrappedDatabase.ConnectionAction action =
          connection -> {
            connection.setAutoCommit(false);
            executeSql(connection, sql);
            connection.setSchema(database.getName());
            executeSql(connection, DEBIT_SQL);
            connection.commit();
          };
      try (GlobalTransaction transaction = instance.beginTransaction()) {
        instance.runBound(transaction.getContext(), action);
        transaction.commit();
      }
      assertPoolHasInitialSchema();
      try (TransactionContext.Scope ignored = TransactionContext.openLocalScope();
          Connection connection = instance.dataSource.getConnection()) {
        action.runAction(connection);
      }
      assertPoolHasInitialSchema();
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void searchPathOfRoutineDoesNotStayInPool() throws Exception {
    assumeTrue(!engine.isMysql());
    database.execute(
        "CREATE PROCEDURE select_tenant() LANGUAGE plpgsql AS 'BEGIN SET LOCAL search_path = tenant; END'");
    AtomicReference<String> backendId = new AtomicReference<>();
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            connection.setAutoCommit(false);
            backendId.set(queryString(connection, "SELECT pg_backend_pid()"));
            executeSql(connection, "CALL select_tenant()");
            connection.setSchema(database.getName());
            executeSql(connection, DEBIT_SQL);
            connection.commit();
          });
      transaction.commit();
    }
    List<String> searchPaths =
        WrappedDatabase.createWait()
            .until(
                () -> queryPooledSearchPath(backendId.get(), /* maxConnectionCount= */ 6),
                paths -> !paths.isEmpty());
    assertThat(searchPaths).doesNotContain("tenant");
  }

  /** Borrows connections until one has {@code backendId}. Returns nothing if that one is in use. */
  private List<String> queryPooledSearchPath(String backendId, int maxConnectionCount)
      throws SQLException {
    try (Connection connection = instance.pool.getConnection()) {
      if (queryString(connection, "SELECT pg_backend_pid()").equals(backendId)) {
        return List.of(queryString(connection, "SHOW search_path"));
      }
      return maxConnectionCount == 1
          ? List.of()
          : queryPooledSearchPath(backendId, maxConnectionCount - 1);
    }
  }

  @Test
  void setSchemaBeforeCloseEndsSearchPath() throws Exception {
    assumeTrue(!engine.isMysql());
    for (boolean hasSecondConnection : List.of(false, true)) {
      try (GlobalTransaction transaction = instance.beginTransaction()) {
        instance.runBound(
            transaction.getContext(),
            connection -> {
              executeSql(connection, DEBIT_SQL);
              executeSql(connection, "SET search_path = tenant");
              connection.setSchema(database.getName());
            });
        if (hasSecondConnection) {
          instance.execute(transaction.getContext(), OTHER_DEBIT_SQL);
        }
        transaction.commit();
      }
      assertPoolHasInitialSchema();
    }
  }

  @Test
  void setCatalogEndsDatabaseOfUseStatement() throws Exception {
    assumeTrue(engine.isMysql());
    try (ScratchDatabase tenant = new ScratchDatabase(engine)) {
      for (String ending : List.of("close", "statement", "second connection")) {
        try (GlobalTransaction transaction = instance.beginTransaction()) {
          instance.runBound(
              transaction.getContext(),
              connection -> {
                executeSql(connection, DEBIT_SQL);
                executeSql(connection, "USE " + tenant.getName());
                connection.setCatalog(database.getName());
                if (ending.equals("statement")) {
                  executeSql(connection, OTHER_DEBIT_SQL);
                }
              });
          if (ending.equals("second connection")) {
            instance.execute(transaction.getContext(), OTHER_DEBIT_SQL);
          }
          transaction.commit();
        }
        try (Connection connection = instance.pool.getConnection()) {
          assertThat(queryString(connection, "SELECT database()"))
              .as(ending)
              .isEqualTo(database.getName());
        }
      }
    }
  }

  @Test
  void setSchemaAfterWriteIsRefusedOnlyWithEarlierDeferredTriggers() throws Exception {
    assumeTrue(!engine.isMysql());
    createAuditedTable();
    for (String firstSql : List.of(DEBIT_SQL, "INSERT INTO payment VALUES (1)")) {
      try (GlobalTransaction transaction = instance.beginTransaction()) {
        Throwable failure =
            catchThrowable(
                () ->
                    instance.runBound(
                        transaction.getContext(),
                        connection -> {
                          executeSql(connection, firstSql);
                          connection.setAutoCommit(false);
                          executeSql(connection, OTHER_DEBIT_SQL);
                          connection.setSchema("tenant");
                          executeSql(connection, "SELECT 1");
                          connection.commit();
                        }));
        if (firstSql.equals(DEBIT_SQL)) {
          assertThat(failure).isNull();
        } else {
          assertThat(failure).hasMessageContaining("pending deferred triggers");
        }
      }
      waitUntilSettled();
    }
  }

  @Test
  void deferredTriggerPrecedesSetSchemaOfUnwrappedConnection() throws Exception {
    assumeTrue(!engine.isMysql());
    createAuditedTable();
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            assertThat(connection.unwrap(PGConnection.class)).isNotNull();
            executeSql(connection, "INSERT INTO payment VALUES (1)");
            connection.setSchema("tenant");
          });
      transaction.commit();
    }
    assertThat(database.queryRows("SELECT entry FROM audit")).containsExactly("1");
  }

  private void assertPoolHasInitialSchema() throws SQLException {
    try (Connection first = instance.pool.getConnection();
        Connection second = instance.pool.getConnection()) {
      assertThat(
              List.of(
                  queryString(first, "SHOW search_path"), queryString(second, "SHOW search_path")))
          .doesNotContain("tenant");
    }
  }

  @Test
  void deferredTriggerGetsSchemaOfItsConnection() throws Exception {
    assumeTrue(!engine.isMysql());
    createAuditedTable();
    String insert = "INSERT INTO " + database.getName() + ".payment VALUES ";
    try (ScratchDatabase tenant = new ScratchDatabase(engine);
        GlobalTransaction transaction = instance.beginTransaction()) {
      tenant.execute("CREATE TABLE audit (entry text)");
      instance.runBound(
          transaction.getContext(),
          first -> {
            try (Connection second = instance.dataSource.getConnection()) {
              second.setSchema(tenant.getName());
              executeSql(first, insert + "(1)");
              executeSql(second, insert + "(2)");
              first.setAutoCommit(false);
              executeSql(first, "SELECT 1");
              first.rollback();
              executeSql(second, insert + "(3)");
              second.setAutoCommit(false);
              executeSql(second, "SELECT 1");
              second.setSchema(database.getName());
              executeSql(second, "SELECT 1");
              second.rollback();
              executeSql(first, insert + "(4)");
              second.setSchema(tenant.getName());
              assertThat(second.getSchema()).isEqualTo(tenant.getName());
              first.commit();
              second.prepareStatement("SELECT 1").close();
            }
          });
      transaction.commit();
      String query = "SELECT entry FROM audit ORDER BY 1";
      assertThat(database.queryRows(query)).containsExactly("1", "4");
      assertThat(tenant.queryRows(query)).containsExactly("2", "3");
    }
  }

  @Test
  void localSettingKeepsConstraintsDeferred() throws Exception {
    assumeTrue(!engine.isMysql());
    createAuditedTable();
    database.execute("CREATE TABLE line (stock_id int REFERENCES stock DEFERRABLE)");
    for (String firstSql : List.of("SELECT 1", "SELECT 1 FROM stock FOR UPDATE")) {
      try (GlobalTransaction transaction = instance.beginTransaction()) {
        instance.runBound(
            transaction.getContext(),
            connection -> {
              executeSql(connection, "INSERT INTO payment VALUES (1)");
              connection.setAutoCommit(false);
              executeSql(connection, firstSql);
              executeSql(connection, "SET CONSTRAINTS ALL DEFERRED");
              executeSql(connection, "SET LOCAL shop.author = 'a'");
              executeSql(connection, "INSERT INTO line SELECT max(id) + 1 FROM stock");
              executeSql(connection, "INSERT INTO stock SELECT max(id) + 1, 0 FROM stock");
              connection.commit();
            });
        transaction.commit();
      }
    }
    assertThat(database.queryRows("SELECT entry FROM audit")).containsExactly("1", "1");
  }

  @Test
  void localRollbackAfterLockDependsOnWhetherItsFunctionCanWrite() throws Exception {
    database.execute(
        chooseSql(
                "CREATE FUNCTION debit_stock() RETURNS int LANGUAGE sql AS '%s RETURNING 1'",
                "CREATE FUNCTION debit_stock() RETURNS int DETERMINISTIC BEGIN %s; RETURN 1; END")
            .formatted(DEBIT_SQL));
    for (String sql :
        List.of(
            "SELECT ascii('a')",
            "WITH x(a) AS (SELECT 1) SELECT a FROM x",
            "SELECT debit_stock()")) {
      try (GlobalTransaction transaction = instance.beginTransaction()) {
        instance.runBound(
            transaction.getContext(),
            connection -> {
              connection.setAutoCommit(false);
              executeSql(connection, "SELECT id FROM stock FOR UPDATE");
              executeSql(connection, sql);
              connection.rollback();
            });
        assertThat(transaction.getContext().isRollbackOnly())
            .as(sql)
            .isEqualTo(sql.contains("debit"));
      }
    }
  }

  @Test
  void deferredTriggerGetsSettingsOfItsLocalTransaction() throws Exception {
    assumeTrue(!engine.isMysql());
    createAuditedTable();
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            executeSql(connection, "INSERT INTO payment VALUES (1)");
            connection.setAutoCommit(false);
            for (String sql :
                List.of("SELECT 1 FROM stock FOR UPDATE", "SET LOCAL shop.author = 'x'")) {
              executeSql(connection, sql);
            }
            connection.rollback();
            executeSql(connection, "SET LOCAL shop.author = 'a'");
            executeSql(connection, "INSERT INTO payment VALUES (2)");
            connection.commit();
            executeSql(connection, "SET LOCAL shop.author = 'x'");
            connection.rollback();
            executeSql(connection, "INSERT INTO payment VALUES (3)");
            executeSql(connection, "SELECT set_config('shop.author', 'b', true)");
            connection.commit();
            executeSql(connection, "INSERT INTO payment VALUES (4)");
            connection.commit();
          });
      transaction.commit();
    }
    assertThat(database.queryRows("SELECT entry FROM audit ORDER BY 1"))
        .containsExactly("1", "2a", "3b", "4");
  }

  @Test
  void branchWhoseFunctionNotifiesIsNotCommittedEarly() throws Exception {
    assumeTrue(!engine.isMysql());
    database.execute(
        "CREATE FUNCTION send_signal() RETURNS void LANGUAGE sql AS $$SELECT pg_notify('a', '')$$",
        "CREATE FUNCTION announce_sale() RETURNS void LANGUAGE sql AS 'SELECT send_signal()'",
        "CREATE FUNCTION compute_price() RETURNS int LANGUAGE sql AS 'SELECT 1'");
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.serveCall(transaction, "SELECT compute_price()");
      assertThat(listPrepared()).isEmpty();
      instance.execute(transaction.getContext(), "SELECT announce_sale()");
      assertThatThrownBy(transaction::commit).hasStackTraceContaining("NOTIFY");
    }
  }

  @Test
  void writeOfNonTransactionalTableIsRefused() throws Exception {
    assumeTrue(engine.isMysql());
    try (ScratchDatabase archive = new ScratchDatabase(engine)) {
      database.execute("CREATE TABLE visit (id INT) ENGINE = MyISAM");
      archive.execute("CREATE TABLE stock (id INT) ENGINE = MEMORY");
      for (String sql :
          List.of(
              "INSERT IGNORE INTO `visit` VALUES (1)",
              "/* log */ REPLACE visit SET id = 1",
              "DELETE FROM visit",
              "UPDATE visit AS v SET v.id = 2",
              "INSERT INTO " + archive.getName() + ".stock VALUES (1)")) {
        try (GlobalTransaction transaction = instance.beginTransaction()) {
          instance.execute(transaction.getContext(), DEBIT_SQL);
          assertThatThrownBy(() -> instance.execute(transaction.getContext(), sql), "%s", sql)
              .hasMessageContaining("Convert it to InnoDB");
        }
      }
      try (GlobalTransaction transaction = instance.beginTransaction()) {
        instance.execute(
            transaction.getContext(),
            "INSERT INTO stock SELECT id, 0 FROM visit",
            "UPDATE stock LEFT JOIN visit ON visit.id = stock.id SET quantity = quantity + 1");
        transaction.commit();
      }
      assertThat(readQuantities()).containsExactly("11", "21");
      assertThat(database.queryRows("SELECT id FROM visit")).isEmpty();
      assertThat(archive.queryRows("SELECT id FROM stock")).isEmpty();
    }
  }

  @Test
  void routineCannotWriteInReadOnlyTransactionOfMysql() throws Exception {
    assumeTrue(engine.isMysql());
    database.execute("CREATE PROCEDURE debit_stock() " + DEBIT_SQL);
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.execute(transaction.getContext(), OTHER_DEBIT_SQL);
      instance.runBound(
          transaction.getContext(),
          connection -> {
            connection.setReadOnly(true);
            connection.setAutoCommit(false);
            executeSql(connection, "SELECT ascii('a')");
            connection.commit();
            executeSql(connection, "CALL debit_stock()");
            assertThatThrownBy(connection::commit).hasMessageContaining("read-only");
          });
      transaction.commit();
    }
    assertThat(readQuantities()).containsExactly("10", "19");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void openConnectionsDoNotShareSystemVariablesOrComputedSettings() throws Exception {
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          first -> {
            try (Connection second = instance.dataSource.getConnection()) {
              executeSql(
                  first,
                  chooseSql(
                      "SELECT set_config('shop.' || 'limit', '7', false)",
                      "SET max_sort_length = 7"));
              String sql =
                  chooseSql(
                      "SELECT concat(current_setting('shop.limit', true))",
                      "SELECT @@max_sort_length");
              assertThat(queryString(second, sql)).isNotEqualTo("7");
            }
          });
    }
  }

  @Test
  void openConnectionsDoNotShareCommonSystemVariablesOrNamesWithDots() throws Exception {
    assumeTrue(engine.isMysql());
    String query =
        "SELECT concat_ws(' ', @@time_zone, @@sql_mode, @@foreign_key_checks, @@unique_checks, @@sql_select_limit, @@sql_safe_updates, @@group_concat_max_len, @@max_execution_time, @@lc_time_names, @@div_precision_increment, @shop.tenant, @time_zone)";
    String assignments =
        "SET time_zone = '+09:00', SESSION sql_mode = '', @@foreign_key_checks = OFF, @@session.unique_checks := 0, sql_select_limit = 7, sql_safe_updates = 1, group_concat_max_len = 9, max_execution_time = 90000, lc_time_names = 'de_DE', div_precision_increment = 2, @shop.tenant = 'a', @time_zone = 'b'";
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          first -> {
            try (Connection second = instance.dataSource.getConnection()) {
              String initialValues = queryString(second, query);
              executeSql(first, assignments);
              assertThat(queryString(second, query)).isEqualTo(initialValues);
              assertThat(queryString(first, query))
                  .isEqualTo("+09:00  0 0 7 1 9 90000 de_DE 2 a b");
              executeSql(first, DEBIT_SQL);
            }
          });
      transaction.commit();
    }
    assertThat(readQuantities()).containsExactly("9", "20");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void nonTransactionalWriteOfTriggerEndsWithRollback() throws Exception {
    assumeTrue(engine.isMysql());
    database.execute(
        "CREATE TABLE visit (id INT) ENGINE = MyISAM",
        "CREATE TRIGGER log_visit AFTER UPDATE ON stock FOR EACH ROW INSERT INTO visit VALUES (1)");
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      var unused = catchThrowable(() -> instance.execute(transaction.getContext(), DEBIT_SQL));
      transaction.rollback();
    }
    assertThat(database.queryRows("SELECT id FROM visit")).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void branchWhoseViewNotifiesIsNotCommittedEarly() throws Exception {
    assumeTrue(!engine.isMysql());
    database.execute("CREATE VIEW announcement AS SELECT CAST(pg_notify('sales', '') AS text)");
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.execute(transaction.getContext(), "SELECT * FROM announcement");
      assertThatThrownBy(transaction::commit).hasStackTraceContaining("NOTIFY");
    }
  }

  @Test
  void routineWithResultCannotWriteOnReadOnlyConnectionOfMysql() throws Exception {
    assumeTrue(engine.isMysql());
    database.execute("CREATE PROCEDURE debit_stock() BEGIN " + DEBIT_SQL + "; SELECT 1; END");
    for (boolean hasLaterWrite : new boolean[] {false, true}) {
      try (GlobalTransaction transaction = instance.beginTransaction()) {
        instance.runBound(
            transaction.getContext(),
            connection -> {
              connection.setReadOnly(true);
              executeSql(connection, "CALL debit_stock()");
            });
        assertThatThrownBy(
                () -> {
                  if (hasLaterWrite) {
                    instance.execute(transaction.getContext(), OTHER_DEBIT_SQL);
                  }
                  transaction.commit();
                })
            .hasStackTraceContaining("written on a read-only connection");
      }
    }
    assertThat(readQuantities()).containsExactly("10", "20");
  }

  @Test
  void readingRoutineOnReadOnlyConnectionOfMysqlKeepsResultAndLaterWrites() throws Exception {
    assumeTrue(engine.isMysql());
    database.execute(
        "CREATE PROCEDURE list_stock() SELECT SQL_CALC_FOUND_ROWS id FROM stock LIMIT 1");
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            for (String write :
                new String[] {DEBIT_SQL, "UPDATE stock SET quantity = FOUND_ROWS() WHERE id = 2"}) {
              connection.setReadOnly(true);
              try (Statement query = connection.createStatement()) {
                query.setFetchSize(Integer.MIN_VALUE);
                assertThat(query.executeQuery("SELECT ascii('a') FROM stock").next()).isTrue();
              }
              executeSql(connection, "CALL list_stock()");
              if (write.equals(DEBIT_SQL)) {
                assertThat(queryString(connection, "SELECT FOUND_ROWS()")).isEqualTo("2");
              }
              connection.setReadOnly(false);
              executeSql(connection, write);
            }
          });
      transaction.commit();
    }
    assertThat(readQuantities()).startsWith("9");
  }

  @Test
  void routineOnReadOnlyConnectionOfMysqlKeepsWarnings() throws Exception {
    assumeTrue(engine.isMysql());
    database.execute(
        "CREATE PROCEDURE raise_warning() SIGNAL SQLSTATE '01000' SET MESSAGE_TEXT = 'low stock'");
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            connection.setReadOnly(true);
            try (Statement call = connection.createStatement()) {
              call.execute("CALL raise_warning()");
              assertThat((Throwable) call.getWarnings()).hasMessageContaining("low stock");
            }
          });
      transaction.commit();
    }
  }

  @Test
  void routineCannotWriteOnReadOnlyConnectionOfMysqlInAutoCommitMode() throws Exception {
    assumeTrue(engine.isMysql());
    database.execute("CREATE PROCEDURE debit_stock() " + DEBIT_SQL);
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            connection.setReadOnly(true);
            executeSql(connection, "CALL debit_stock()");
          });
      assertThatThrownBy(transaction::commit)
          .hasStackTraceContaining("written on a read-only connection");
    }
    assertThat(readQuantities()).containsExactly("10", "20");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void deferredTriggerDoesNotGetSettingThatFollowsLaterWrite() throws Exception {
    assumeTrue(!engine.isMysql());
    createAuditedTable();
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            executeSql(connection, "INSERT INTO payment VALUES (1)");
            connection.setAutoCommit(false);
            executeSql(connection, "INSERT INTO payment VALUES (2)");
            executeSql(connection, "SET LOCAL shop.author = 'a'");
            connection.commit();
          });
      transaction.commit();
    }
    assertThat(database.queryRows("SELECT entry FROM audit ORDER BY 1")).containsExactly("1", "2a");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void localRollbackOfLockAndWriteBehindViewPreventsCommit() throws Exception {
    assumeTrue(!engine.isMysql());
    database.execute(
        "CREATE FUNCTION debit_stock() RETURNS int LANGUAGE sql AS '" + DEBIT_SQL + " RETURNING 1'",
        "CREATE VIEW next_item AS SELECT debit_stock()");
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            connection.setAutoCommit(false);
            executeSql(connection, "SELECT * FROM stock FOR UPDATE");
            executeSql(connection, "SELECT * FROM next_item");
            connection.rollback();
          });
      assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    }
  }

  @Test
  void openConnectionsDoNotShareVariablesOfIntoClause() throws Exception {
    assumeTrue(engine.isMysql());
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          first -> {
            try (Connection second = instance.dataSource.getConnection()) {
              executeSql(first, "SELECT 1, 2, 3 INTO @a, @b, @c");
              String sql = "SELECT concat_ws('', @a, @b, @c)";
              assertThat(queryString(second, sql)).isEmpty();
              assertThat(queryString(first, sql)).isEqualTo("123");
            }
          });
    }
  }

  @Test
  void statementOfFailedBranchReportsRollback() throws Exception {
    try (GlobalTransaction transaction = instance.beginTransaction()) {
      instance.runBound(
          transaction.getContext(),
          connection -> {
            try (PreparedStatement statement = connection.prepareStatement("SELECT ?")) {
              assertThatThrownBy(() -> queryString(connection, "INSERT INTO stock VALUES (1, 0)"))
                  .isInstanceOf(SQLException.class);
              assertThatThrownBy(() -> statement.setInt(1, 1))
                  .isInstanceOfSatisfying(
                      SQLException.class,
                      failure -> assertThat(failure.getSQLState()).isEqualTo("40000"));
            }
          });
    }
  }

  private void createAuditedTable() throws Exception {
    database.execute(
        "CREATE TABLE audit (entry text)",
        "CREATE TABLE payment (id int)",
        "CREATE FUNCTION add_audit() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit VALUES (concat(NEW.id, current_setting('shop.author', true))); RETURN NULL; END$$",
        "CREATE CONSTRAINT TRIGGER audit AFTER INSERT ON payment INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION add_audit()");
  }
}
