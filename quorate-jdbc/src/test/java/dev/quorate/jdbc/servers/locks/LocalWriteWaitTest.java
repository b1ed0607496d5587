package dev.quorate.jdbc.servers.locks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A write outside a global transaction waits for its locks, and reports a timeout as 40001. */
class LocalWriteWaitTest {
  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
  void insertReportsNoSuccessOverUndecidedDelete(Engine engine) throws Exception {
    try (WrappedDatabase wrapped = createDatabase(engine);
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      GlobalTransaction deleter = wrapped.beginTransaction();
      wrapped.execute(deleter, "DELETE FROM item WHERE id = 1");
      connection.setAutoCommit(false);

      assertTimesOut(connection, "INSERT INTO item VALUES (1)");

      connection.rollback();
      wrapped.rollBack(deleter);
    }
  }

  @Test
  void timeoutForSqliteWriteLockIsRetryable() throws Exception {
    try (WrappedDatabase wrapped = createDatabase(Engine.SQLITE);
        Connection holder = wrapped.getInstance().getDataSource().getConnection();
        Connection waiter = wrapped.getInstance().getDataSource().getConnection()) {
      holder.setAutoCommit(false);
      Queries.executeSql(holder, "INSERT INTO item VALUES (2)");

      assertTimesOut(waiter, "INSERT INTO item VALUES (3)");
    }
  }

  private static void assertTimesOut(Connection connection, String sql) {
    assertThatThrownBy(() -> Queries.executeSql(connection, sql))
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("40001"));
  }

  private static WrappedDatabase createDatabase(Engine engine) throws Exception {
    ScratchDatabase database = new ScratchDatabase(engine);
    database.execute("CREATE TABLE item (id INT PRIMARY KEY)", "INSERT INTO item VALUES (1)");
    return new WrappedDatabase(
        database,
        pool -> {},
        DataSourceOptions.builder().setLockWaitTimeout(Duration.ofSeconds(1)));
  }
}
