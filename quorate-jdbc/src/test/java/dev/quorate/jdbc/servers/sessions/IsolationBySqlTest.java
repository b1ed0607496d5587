package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A pool does not reset an isolation level that SQL has set, so the next borrower inherits it. */
@MethodSource("dev.quorate.jdbc.servers.locks.LockingReadTest#listEngines")
final class IsolationBySqlTest extends UndecidedWriteTest {
  private static final String WRITE = "UPDATE stock SET quantity = 7 WHERE id = 1";
  private static final String READ = "SELECT quantity FROM stock WHERE id = 1";

  @BeforeEach
  @Override
  public void createDatabase() throws Exception {
    database = new ScratchDatabase(engine);
    wrapped =
        new WrappedDatabase(
            database,
            pool -> {
              pool.setMaximumPoolSize(1);
              pool.setTransactionIsolation("TRANSACTION_READ_COMMITTED");
            },
            createOptions().setPhaseTwoDataSource(database.createDataSource("")));
    createStock();
  }

  @Test
  @ProvisionalReads
  void readIsValidatedFromSnapshotOfInheritedLevel() throws Exception {
    setSessionLevel("REPEATABLE READ");
    for (Scope scope : Scope.values()) {
      GlobalTransaction writer = beginWriter(WRITE);
      ConnectionAction copy =
          connection -> {
            queryString(connection, "SELECT quantity FROM stock WHERE id = 2");
            wrapped.rollBack(writer);
            // The reply to this write gives the client a position after the undo.
            executeSql(connection, "UPDATE stock SET quantity = 0 WHERE id = 2");
            assertThat(queryString(connection, READ)).isEqualTo("7");
          };
      assertSerializationFailure(startReader(scope, inTransaction(copy))::join);
      wrapped.waitUntilSettled();
      assertThat(readQuantities()).containsExactly("10", "20", "30");
    }
  }

  @Test
  void readUncommittedIsNotInherited() throws Exception {
    setSessionLevel("READ UNCOMMITTED");
    database.execute("BEGIN", WRITE);
    try {
      startReader(
              Scope.LOCAL, connection -> assertThat(queryString(connection, READ)).isEqualTo("10"))
          .join();
    } finally {
      database.execute("ROLLBACK");
    }
  }

  private void setSessionLevel(String level) {
    String sql =
        "SET SESSION "
            + chooseSql("CHARACTERISTICS AS ", "")
            + "TRANSACTION ISOLATION LEVEL "
            + level;
    startReader(Scope.LOCAL, connection -> executeSql(connection, sql)).join();
  }
}
