package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import com.zaxxer.hikari.util.ConcurrentBag;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The loss of one connection of an exhausted pool is no outage of the database. */
final class LostConnectionTest {
  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
  void branchesWaitForTheExhaustedPool(Engine engine) throws Exception {
    assertBranchesWait(engine, DataSourceOptions.builder(), 2);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void branchesWaitForTheExhaustedPoolWithoutRetainedConnection() throws Exception {
    assertBranchesWait(
        Engine.POSTGRESQL, DataSourceOptions.builder().borrowPhaseTwoConnectionPerBatch(), 1);
  }

  /** The pool's own count of waiters would include phase two. */
  private static boolean isWaitingForPool(Thread thread) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getClassName().equals(ConcurrentBag.class.getName()));
  }

  private static void assertBranchesWait(
      Engine engine, DataSourceOptions.Builder options, int poolSize) throws Exception {
    try (WrappedDatabase wrapped =
        new WrappedDatabase(
            new ScratchDatabase(engine), pool -> pool.setMaximumPoolSize(poolSize), options)) {
      wrapped.getDatabase().execute("CREATE TABLE entry (id INT PRIMARY KEY)");
      HikariDataSource pool = wrapped.getInstance().getPool();
      List<GlobalTransaction> transactions = new ArrayList<>();
      List<CompletableFuture<Void>> branches = new ArrayList<>();
      // Phase two would end the outage if it opened the next connection.
      wrapped.getInstance().stopClusterDeliveries();
      try (Connection lost = wrapped.getInstance().getDataSource().getConnection()) {
        boolean isMysql = engine.isMysqlFamily();
        String sessionId =
            queryString(lost, isMysql ? "SELECT CONNECTION_ID()" : "SELECT pg_backend_pid()");
        wrapped
            .getDatabase()
            .execute(
                isMysql
                    ? "KILL " + sessionId
                    : "SELECT pg_terminate_backend(" + sessionId + ", 30000)");
        createWait()
            .until(
                () ->
                    !isMysql
                        || wrapped
                            .getDatabase()
                            .queryRows(
                                "SELECT 1 FROM information_schema.processlist WHERE id = "
                                    + sessionId)
                            .isEmpty());
        assertThatThrownBy(() -> executeSql(lost, "SELECT 1")).isInstanceOf(SQLException.class);
        var unused = catchThrowable(lost::close);
      }
      try (Connection unused = pool.getConnection()) {
        wrapped.getInstance().resumeClusterDeliveries();
        for (int id : List.of(1, 2)) {
          GlobalTransaction transaction = wrapped.beginTransaction();
          CompletableFuture<Thread> thread = new CompletableFuture<>();
          CompletableFuture<Void> branch =
              wrapped.runAsync(
                  transaction,
                  connection -> {
                    thread.complete(Thread.currentThread());
                    executeSql(connection, "INSERT INTO entry VALUES (" + id + ")");
                  });
          transactions.add(transaction);
          branches.add(branch);
          createWait().until(() -> branch.isDone() || isWaitingForPool(thread.join()));
        }
      }
      Throwable failure =
          catchThrowable(CompletableFuture.allOf(branches.get(0), branches.get(1))::join);
      transactions.forEach(GlobalTransaction::rollback);
      wrapped.waitUntilSettled();

      assertThat(failure).isNull();
    }
  }
}
