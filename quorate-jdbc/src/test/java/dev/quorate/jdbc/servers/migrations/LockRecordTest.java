package dev.quorate.jdbc.servers.migrations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.undo.UndoTable;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The end of a local transaction that has only locked rows, and so commits a lock record. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class LockRecordTest extends EngineTest {
  private static final String LOCK_SQL = "SELECT quantity FROM stock WHERE id = 1 FOR UPDATE";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return DataSourceOptions.builder().excludeTable("counter").declareFunctionSafe("next_number");
  }

  @BeforeEach
  void createTable() throws SQLException {
    assumeTrue(engine != Engine.SQLITE, "SQLite has no stored functions or session locks");
    createStock();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void localRollbackRevertsTheWriteOfASafeFunction(boolean isReplayable) throws Exception {
    database.execute("CREATE TABLE counter (amount INT)");
    database.execute("INSERT INTO counter VALUES (0)");
    database.execute(
        chooseSql(
            "CREATE FUNCTION next_number() RETURNS INT LANGUAGE sql"
                + " AS 'UPDATE counter SET amount = amount + 1 RETURNING amount'",
            "CREATE FUNCTION next_number() RETURNS INT DETERMINISTIC"
                + " BEGIN UPDATE counter SET amount = amount + 1; RETURN 1; END"));
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          Queries.queryString(connection, LOCK_SQL);
          if (!isReplayable) {
            preventReplay(connection);
          }
          Queries.queryString(connection, "SELECT next_number()");
          connection.rollback();
        });

    assertThat(database.queryRows("SELECT amount FROM counter")).containsExactly("0");
    assertCommitsWithRecord(transaction);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        LOCK_SQL,
        "SELECT id FROM stock WHERE quantity > 10 FOR UPDATE",
        "SELECT id FROM stock ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
        "SELECT amount FROM keyless WHERE amount = 1 FOR UPDATE"
      })
  void localRollbackNeedsNoReplay(String lockSql) throws Exception {
    createKeylessTable();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          Queries.queryString(connection, lockSql);
          preventReplay(connection);
          connection.rollback();
        });

    assertCommitsWithRecord(transaction);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void readOnlyTransactionNeedsNoReplay(boolean commits) throws Exception {
    assumeTrue(engine.isMysqlFamily(), "PostgreSQL locks no row in a read-only transaction");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setReadOnly(true);
          connection.setAutoCommit(false);
          preventReplay(connection);
          Queries.queryString(connection, "SELECT id FROM stock WHERE id = 1 LOCK IN SHARE MODE");
          if (commits) {
            connection.commit();
          } else {
            connection.rollback();
          }
        });

    assertCommitsWithRecord(transaction);
  }

  /** The write stands for a migration between the local rollback and the record's insert. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        LOCK_SQL,
        "SELECT quantity FROM stock WHERE id = 4 FOR UPDATE",
        "SELECT quantity FROM stock WHERE quantity = 10 FOR UPDATE",
        "SELECT id FROM stock ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED",
        "SELECT amount FROM keyless WHERE amount = 1 FOR UPDATE"
      })
  void writeBeforeTheRecordFailsTheGlobalTransaction(String lockSql) throws Exception {
    createKeylessTable();
    String writeSql =
        lockSql.contains("keyless")
            ? "UPDATE keyless SET amount = 3 WHERE amount = 1"
            : lockSql.contains("id = 4")
                ? "INSERT INTO stock VALUES (4, 40, 1)"
                : "UPDATE stock SET quantity = 1010 WHERE id = 1";
    GlobalTransaction transaction = wrapped.beginTransaction();
    AtomicInteger imageQueryCount = new AtomicInteger();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          Queries.executeSql(connection, lockSql);
          preventReplay(connection);
          wrapped
              .getInstance()
              .getPausePoint()
              .setExecutionListener(
                  sql -> {
                    if (sql.matches("(?s).*(stock|keyless).*(FOR SHARE|IN SHARE MODE).*")
                        && imageQueryCount.incrementAndGet() == 2) {
                      assertThatCode(() -> database.execute(writeSql)).doesNotThrowAnyException();
                    }
                  });
          connection.rollback();
          wrapped.getInstance().getPausePoint().setExecutionListener(sql -> {});
        });

    assertThat(imageQueryCount).hasValue(2);
    assertThatThrownBy(transaction::commit).isInstanceOf(QuorateException.class);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void localRollbackAfterAnErrorNeedsNoReplay() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL frees the row locks at an error");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          Queries.queryString(connection, LOCK_SQL);
          preventReplay(connection);
          assertThatThrownBy(() -> Queries.queryString(connection, "SELECT 1 / 0"))
              .isInstanceOf(SQLException.class);
          connection.rollback();
        });

    assertCommitsWithRecord(transaction);
  }

  private void createKeylessTable() throws SQLException {
    database.execute("CREATE TABLE keyless (amount INT)");
    database.execute("INSERT INTO keyless VALUES (1), (1), (2)");
  }

  private void preventReplay(Connection connection) throws SQLException {
    Queries.queryString(
        connection, chooseSql("SELECT pg_advisory_lock(71)", "SELECT GET_LOCK(DATABASE(), 0)"));
    Queries.queryString(
        connection,
        chooseSql("SELECT pg_advisory_unlock(71), 1", "SELECT RELEASE_LOCK(DATABASE()) + 1"));
  }

  private void assertCommitsWithRecord(GlobalTransaction transaction) throws SQLException {
    assertThat(database.queryRows("SELECT COUNT(*) FROM " + UndoTable.NAME)).containsExactly("1");
    assertThatCode(transaction::commit).doesNotThrowAnyException();
    wrapped.waitUntilSettled();
  }
}
