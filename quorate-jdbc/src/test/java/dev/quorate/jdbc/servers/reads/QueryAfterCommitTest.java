package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A transaction that cannot be replayed follows a commit with two branches, and the client's read
 * position precedes the release of that commit's locks.
 */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class QueryAfterCommitTest extends UndecidedWriteTest {
  private static final String INCREMENT = "UPDATE stock SET quantity = quantity + 1 WHERE id = 1";
  private static final String QUERY = "SELECT quantity FROM stock WHERE id = 1";

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
    database.execute("CREATE TABLE note (id INT PRIMARY KEY)");
  }

  @Test
  void committingThreadReadsItsWrite() throws Exception {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      commitTwoBranches();
      createUnreplayableQuery().runAction(connection);
    }
  }

  @Test
  void otherThreadOfAnIdleInstanceReadsTheWrite() throws SQLException {
    commitTwoBranches();
    startReader(Scope.LOCAL, createUnreplayableQuery()).join();
  }

  private ConnectionAction createUnreplayableQuery() {
    return connection -> {
      connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
      connection.setAutoCommit(false);
      executeUpdate(connection, "INSERT INTO note VALUES (1)");
      executeUpdate(connection, "CREATE TEMPORARY TABLE scratch (id INT)");
      assertThat(queryString(connection, QUERY)).isEqualTo("12");
      connection.commit();
    };
  }

  /** Keeps the read position from before the commit until the instance's next request. */
  private void commitTwoBranches() throws SQLException {
    GlobalTransaction writer = beginWriter(INCREMENT, INCREMENT);
    AtomicLong position = new AtomicLong();
    AtomicBoolean hasRequest = new AtomicBoolean();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              Object result = invocation.call();
              if (method.getName().matches("(check|hasLocks).*")) {
                hasRequest.set(true);
              } else if (method.getName().equals("getReadPosition") && !hasRequest.get()) {
                position.compareAndSet(0, (Long) result);
                return position.get();
              }
              return result;
            });
    wrapped.getInstance().getDataSource().getConnection().close(); // Reads the position.
    createWait().until(() -> position.get() != 0);
    writer.commit();
  }
}
