package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ServiceInstance;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A statement lowers the isolation level of a pooled connection without naming it in a SET. */
@EnumSource(
    value = Engine.class,
    names = {"POSTGRESQL", "MARIADB"})
final class HiddenIsolationTest extends UndecidedWriteTest {
  private static final String SET_LEVEL_SQL = "SET SESSION TRANSACTION ISOLATION LEVEL ";

  private ServiceInstance instance;

  @BeforeEach
  void startInstance() throws SQLException {
    createStock();
    database.execute(
        chooseSql(
            "CREATE PROCEDURE lower_level() LANGUAGE plpgsql AS 'BEGIN RESET ALL; END'",
            "CREATE PROCEDURE lower_level() BEGIN SET tx_isolation = 'READ-COMMITTED'; END"));
    if (engine.isMysqlFamily()) {
      database.execute(
          "CREATE PROCEDURE lower_and_fail() BEGIN "
              + SET_LEVEL_SQL
              + "READ COMMITTED; SIGNAL SQLSTATE '45000'; END",
          "CREATE PROCEDURE allow_dirty_reads() BEGIN " + SET_LEVEL_SQL + "READ UNCOMMITTED; END");
    } else {
      database.execute(
          "CREATE PROCEDURE lower_and_fail() LANGUAGE plpgsql AS"
              + " 'BEGIN RESET ALL; COMMIT; RAISE SQLSTATE ''45000''; END'");
    }
    instance =
        new ServiceInstance(
            database,
            pool -> pool.setTransactionIsolation("TRANSACTION_REPEATABLE_READ"),
            DataSourceOptions.builder().setLockWaitTimeout(Duration.ofMillis(500)).build());
  }

  @AfterEach
  void closeInstance() throws Exception {
    instance.close();
  }

  @Test
  void nextBorrowerReadsNoUndecidedWriteAfterProcedure() throws SQLException {
    assertNextBorrowerReadsNoUndecidedWrite("CALL lower_level()");
  }

  @Test
  void nextBorrowerReadsNoUndecidedWriteAfterReset() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL);
    assertNextBorrowerReadsNoUndecidedWrite("RESET ALL");
  }

  @Test
  void nextBorrowerReadsNoUndecidedWriteAfterSetConfig() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL);
    assertNextBorrowerReadsNoUndecidedWrite(
        "SELECT set_config('default_transaction_' || 'isolation', 'read committed', false)");
  }

  @Test
  void sameBorrowerReadsNoUndecidedWriteAfterFailedProcedure() throws SQLException {
    try (Connection connection = instance.getDataSource().getConnection()) {
      assertThat(
              catchSqlFailure(() -> executeSql(connection, "CALL lower_and_fail()")).getSQLState())
          .isEqualTo("45000");
      assertNoUndecidedRead(connection);
    }
  }

  @Test
  void nextBorrowerDoesNotInheritReadUncommitted() throws SQLException {
    assumeTrue(engine.isMysqlFamily());
    try (Connection connection = instance.getDataSource().getConnection()) {
      executeSql(connection, "CALL allow_dirty_reads()");
    }
    try (Connection connection = instance.getDataSource().getConnection()) {
      assertThat(queryString(connection, "SELECT @@tx_isolation")).isEqualTo("REPEATABLE-READ");
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void nextBorrowerDoesNotInheritTheLevelOfTheNextTransaction() throws SQLException {
    assumeTrue(engine.isMysqlFamily());
    database.execute(
        "CREATE PROCEDURE lower_next_level() SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
    String connectionId;
    try (Connection connection = instance.getDataSource().getConnection()) {
      queryString(connection, "SELECT quantity FROM stock WHERE id = 1");
      connectionId = queryString(connection, "SELECT CONNECTION_ID()");
      executeSql(connection, "CALL lower_next_level()");
    }
    try (Connection connection = instance.getDataSource().getConnection()) {
      assertNoUndecidedRead(connection);
      // Only the same physical connection can show the bug.
      assumeTrue(connectionId.equals(queryString(connection, "SELECT CONNECTION_ID()")));
    }
  }

  private void assertNextBorrowerReadsNoUndecidedWrite(String firstBorrowerSql)
      throws SQLException {
    try (Connection connection = instance.getDataSource().getConnection()) {
      executeSql(connection, firstBorrowerSql);
    }
    try (Connection connection = instance.getDataSource().getConnection()) {
      assertNoUndecidedRead(connection);
    }
  }

  private void assertNoUndecidedRead(Connection reader) throws SQLException {
    String query = "SELECT quantity FROM stock WHERE id = 1";
    reader.setAutoCommit(false);
    queryString(reader, query);
    GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 99 WHERE id = 1");
    try {
      // The pool normally returns the same connection. Another one reads 10 from its snapshot.
      assertThat(queryValueOrSqlState(reader, query)).isIn("40001", "10");
    } finally {
      wrapped.rollBack(writer);
    }
  }

  private static String queryValueOrSqlState(Connection connection, String query) {
    try {
      return queryString(connection, query);
    } catch (SQLException failure) {
      return String.valueOf(failure.getSQLState());
    }
  }
}
