package dev.quorate.jdbc.servers.conformance;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.internal.product.Queries.queryStrings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.ConcurrentCalls;
import dev.quorate.jdbc.servers.ScratchDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection has the locks, settings and diagnostics of a session of its own. */
@MethodSource("listAllModes")
final class SessionConformanceTest extends ConformanceTest {
  private static final String LOCK_SQL = "SELECT quantity FROM stock WHERE id = 1 FOR UPDATE";

  @Test
  void rowLockExcludesParallelTask() throws Exception {
    CountDownLatch readCount = new CountDownLatch(2);
    runInScope(
        /* isGlobal= */ true,
        unused ->
            ConcurrentCalls.runAll(
                task -> new Thread(task).start(),
                () -> debitUnderLock(readCount),
                () -> debitUnderLock(readCount)));
    assertQuantities("8", "20");
  }

  private void debitUnderLock(CountDownLatch readCount) throws Exception {
    runOnConnection(
        connection -> {
          connection.setAutoCommit(false);
          int quantity = Integer.parseInt(queryString(connection, LOCK_SQL));
          readCount.countDown();
          // It elapses if the lock excludes the other task.
          var unused = readCount.await(200, TimeUnit.MILLISECONDS);
          executeSql(connection, "UPDATE stock SET quantity = " + (quantity - 1) + " WHERE id = 1");
          connection.commit();
        });
  }

  @Test
  void transactionThatHasOnlyReadDoesNotBlockAnother() throws Exception {
    runInScope(
        /* isGlobal= */ true,
        outer -> {
          outer.setAutoCommit(false);
          assertThat(queryString(outer, "SELECT count(*) FROM stock")).isEqualTo("2");
          runOnConnection(inner -> executeSql(inner, DEBIT_SQL));
          outer.rollback();
          executeSql(outer, OTHER_DEBIT_SQL);
          outer.commit();
        });
    assertQuantities("9", "19");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void resetOfSchemaTakesEffect(boolean isGlobal) throws Exception {
    try (ScratchDatabase tenant = new ScratchDatabase(engine)) {
      tenant.execute("CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INT)");
      runInScope(
          isGlobal,
          connection -> {
            selectSchema(connection, tenant.getName());
            assertThat(queryString(connection, "SELECT count(*) FROM stock")).isEqualTo("0");
            selectSchema(connection, database.getName());
          });
      runInScope(isGlobal, connection -> executeSql(connection, DEBIT_SQL));
      assertQuantities("9", "20");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repeatedSelectionOfSchemaOverridesSql(boolean isGlobal) throws Exception {
    try (ScratchDatabase archive = new ScratchDatabase(engine)) {
      archive.execute("CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INT)");
      runInScope(
          isGlobal,
          connection -> {
            selectSchema(connection, database.getName());
            executeSql(connection, chooseSql("SET search_path = ", "USE ") + archive.getName());
            selectSchema(connection, database.getName());
            executeSql(connection, DEBIT_SQL);
          });
      assertQuantities("9", "20");
    }
  }

  @Test
  void localSettingEndsWithItsTransaction() throws Exception {
    assumeTrue(!engine.isMysql());
    String settingsSql =
        "SELECT concat_ws('/', current_setting('shop.tenant', true), current_setting('shop.author', true), current_setting('work_mem') = '77MB')";
    runInScope(
        /* isGlobal= */ true,
        connection -> {
          connection.setAutoCommit(false);
          executeAll(connection, "SET LOCAL shop.tenant = 'a'", "SET LOCAL work_mem TO '77MB'");
          try (PreparedStatement statement =
              connection.prepareStatement("SELECT set_config(?, ?, true)")) {
            statement.setString(1, "shop.author");
            statement.setString(2, "b");
            statement.execute();
          }
          assertThat(queryString(connection, settingsSql)).isEqualTo("a/b/t");
          executeSql(connection, DEBIT_SQL);
          connection.commit();
          assertThat(queryString(connection, settingsSql)).isEqualTo("//f");
          executeAll(connection, "SET LOCAL shop.tenant = 'a'", "SET shop.tenant = 'c'");
          connection.commit();
          assertThat(queryString(connection, settingsSql)).isEqualTo("c//f");
          executeSql(connection, "RESET shop.tenant");
          connection.commit();
        });
    assertQuantities("9", "20");
  }

  @Test
  void openConnectionsHaveTheirOwnSessionValues() throws Exception {
    String assignment = chooseSql("SET shop.owner = ", "SET @owner = ");
    String querySql =
        chooseSql(
            "SELECT concat(current_setting('shop.owner', true))", "SELECT ifnull(@owner, '')");
    runInScope(
        /* isGlobal= */ true,
        first -> {
          executeSql(first, assignment + "'a'");
          runOnConnection(
              second -> {
                second.setAutoCommit(false);
                assertThat(queryString(second, querySql)).isEmpty();
                second.rollback();
                executeAll(second, assignment + "'b'", DEBIT_SQL);
                second.commit();
                assertThat(queryString(first, querySql)).isEqualTo("a");
                assertThat(queryString(second, querySql)).isEqualTo("b");
                executeSql(second, assignment + "''");
                second.commit();
              });
          assertThat(queryString(first, querySql)).isEqualTo("a");
          executeSql(first, assignment + "''");
        });
    assertQuantities("9", "20");
  }

  private void selectSchema(Connection connection, String name) throws SQLException {
    if (engine.isMysql()) {
      connection.setCatalog(name);
    } else {
      connection.setSchema(name);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void autocommitStatementIgnoresFetchSize(boolean isGlobal) throws Exception {
    assumeTrue(!engine.isMysql());
    runInScope(
        isGlobal,
        connection -> {
          try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(1);
            assertThatThrownBy(
                    () -> statement.execute("SELECT 1 / (5 - id) FROM generate_series(1, 5) id"))
                .hasMessageContaining("division by zero");
            assertThat(statement.getFetchSize()).isEqualTo(1);
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void diagnosticsAreThoseOfPreviousStatement(boolean isGlobal) throws Exception {
    assumeTrue(engine.isMysql());
    runInScope(
        isGlobal,
        connection -> {
          executeSql(connection, DEBIT_SQL);
          assertThat(queryString(connection, "SELECT ROW_COUNT()")).isEqualTo("1");
          queryStrings(connection, "SELECT SQL_CALC_FOUND_ROWS id FROM stock ORDER BY id LIMIT 1");
          assertThat(queryString(connection, "SELECT FOUND_ROWS()")).isEqualTo("2");
          executeSql(connection, "INSERT IGNORE INTO stock VALUES (1, 0)");
          assertThat(queryString(connection, "SHOW COUNT(*) WARNINGS")).isEqualTo("1");
        });
  }

  @Test
  void rollbackAsSqlUndoesScript() throws Exception {
    runLocal(
        connection -> {
          executeAll(
              connection,
              chooseSql("BEGIN", "SET autocommit = 0"),
              DEBIT_SQL,
              OTHER_DEBIT_SQL,
              "ROLLBACK");
          if (engine.isMysql()) {
            executeSql(connection, "SET autocommit = 1");
          }
        });
    runLocal(connection -> executeSql(connection, OTHER_DEBIT_SQL));
    assertQuantities("10", "19");
  }

  @Test
  void readOnlyTransactionCannotWrite() throws Exception {
    var unused =
        tryCommit(
            connection -> {
              connection.setReadOnly(true);
              connection.setAutoCommit(false);
              assertThat(
                      catchThrowable(
                          () -> {
                            executeSql(connection, DEBIT_SQL);
                            connection.commit();
                          }))
                  .isInstanceOf(SQLException.class);
            });
    assertQuantities("10", "20");
  }
}
