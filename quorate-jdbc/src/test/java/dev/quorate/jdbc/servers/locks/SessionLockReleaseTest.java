package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A transaction that has released a session lock is replayed only if it had locked no row. */
@MethodSource("dev.quorate.jdbc.servers.locks.LockingReadTest#listEngines")
final class SessionLockReleaseTest extends UndecidedWriteTest {
  private static final String WRITE = "UPDATE stock SET quantity = quantity + 1 WHERE id = 1";

  @Test
  void releaseAfterAQueryIsNotRepeatedByAReplay() throws Exception {
    createStock();
    runAfterUndo(WRITE, Scope.LOCAL, createAction("SELECT depot FROM stock WHERE id = 2"));
    assertThat(readQuantities()).containsExactly("11", "20", "30");
  }

  @Test
  void releaseAfterARowLockPreventsAReplay() throws Exception {
    createStock();
    GlobalTransaction writer = beginWriter(WRITE);
    for (String sql :
        List.of(
            "UPDATE stock SET quantity = 0 WHERE id = 2",
            "SELECT depot FROM stock WHERE id = 2 FOR UPDATE")) {
      assertSerializationFailure(startReader(Scope.LOCAL, createAction(sql))::join);
    }
    wrapped.rollBack(writer);
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  /** The action holds the lock twice, so a repeated release would leave no hold. */
  private ConnectionAction createAction(String protectedSql) {
    int lockId = protectedSql.length();
    String lockName = "'" + database.getName() + lockId + "'";
    String acquire =
        chooseSql(
            "SELECT pg_advisory_lock(" + lockId + ")", "SELECT GET_LOCK(" + lockName + ", 0)");
    String release =
        chooseSql(
            "SELECT pg_advisory_unlock(" + lockId + ")::int",
            "SELECT RELEASE_LOCK(" + lockName + ")");
    return inTransaction(
        connection -> {
          executeSql(connection, acquire);
          executeSql(connection, acquire);
          executeSql(connection, protectedSql);
          executeSql(connection, release);
          executeSql(connection, WRITE);
          connection.commit();
          assertThat(queryString(connection, release)).isEqualTo("1");
        });
  }
}
