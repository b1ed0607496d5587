package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** InnoDB takes shared locks for a subquery of SET, which would block the awaited undo. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
final class VariableAssignmentTest extends EngineTest {
  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().setLockWaitTimeout(Duration.ofSeconds(20));
  }

  @Test
  void assignmentWaitsWithoutItsLocks() throws Exception {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = 7 WHERE id = 1");
    FutureTask<String> assignment =
        new FutureTask<>(
            () -> {
              try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
                connection.setAutoCommit(false);
                executeSql(connection, "SET @quantity = (SELECT quantity FROM stock WHERE id = 1)");
                return queryString(connection, "SELECT @quantity");
              }
            });
    new Thread(assignment).start();
    WrappedDatabase.createWait().until(() -> wrapped.readStatus().waiterCount() > 0);

    transaction.rollback();

    assertThat(assignment.get(1, TimeUnit.MINUTES)).isEqualTo("10");
  }
}
