package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A locking read by key runs during the request for its global lock, and returns decided rows. */
@MethodSource("listEngines")
final class OverlappedReadTest extends UndecidedWriteTest {
  private static final String LOCKING_READ = "SELECT quantity FROM stock WHERE id = 1 FOR UPDATE";

  private final List<String> receivedValues = new CopyOnWriteArrayList<>();

  static Stream<Engine> listEngines() {
    return Stream.of(Engine.POSTGRESQL);
  }

  @BeforeEach
  void createTable() throws SQLException {
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
        "INSERT INTO stock VALUES (1, 10), (2, 20)");
  }

  @Test
  @ProvisionalReads
  void queryRunsDuringTheOnlyRequest() throws Exception {
    List<List<String>> unlockedIds = new CopyOnWriteArrayList<>();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              Object result = invocation.call();
              if (method.getName().equals("acquire") || method.getName().startsWith("check")) {
                unlockedIds.add(database.queryRows("SELECT id FROM stock FOR UPDATE SKIP LOCKED"));
              }
              return result;
            });

    startReader(Scope.GLOBAL, createReader(LOCKING_READ)).join();
    wrapped.waitUntilSettled();
    startReader(Scope.GLOBAL, inTransaction(connection -> queryString(connection, LOCKING_READ)))
        .join();

    assertThat(unlockedIds).containsExactly(List.of("2"), List.of("2"));
    assertThat(receivedValues).containsExactly("10");
  }

  @Test
  void rowWithADatabaseLockIsAwaitedAndNotSkipped() throws Exception {
    try (Connection holder = database.createDataSource("").getConnection()) {
      holder.setAutoCommit(false);
      executeSql(holder, "UPDATE stock SET quantity = 11 WHERE id = 1");
      CompletableFuture<Void> reader = startReader(Scope.GLOBAL, createReader(LOCKING_READ));
      createWait().until(() -> reader.isDone() || hasBlockedSession());

      holder.commit();

      reader.join();
    }
    assertThat(receivedValues).containsExactly("11");
  }

  @Test
  void undecidedValueIsNotReturned() throws Exception {
    runAfterUndo(
        "UPDATE stock SET quantity = 0 WHERE id = 1", Scope.GLOBAL, createReader(LOCKING_READ));

    assertThat(receivedValues).containsExactly("10");
  }

  @Test
  void rowThatAnUndoRestoresBeforeTheGrantIsReturned() throws Exception {
    undoBetweenQueryAndRequest(beginWriter("DELETE FROM stock WHERE id = 1"));

    startReader(Scope.GLOBAL, createReader(LOCKING_READ)).join();

    assertThat(receivedValues).containsExactly("10");
  }

  @Test
  void errorOfAValueThatIsUndoneBeforeTheGrantIsNotReported() throws Exception {
    undoBetweenQueryAndRequest(beginWriter("UPDATE stock SET quantity = 0 WHERE id = 1"));

    startReader(
            Scope.GLOBAL, createReader("SELECT 100 / quantity FROM stock WHERE id = 1 FOR UPDATE"))
        .join();

    assertThat(receivedValues).containsExactly("10");
  }

  /** Its row lock does not block the undo of an update. */
  @Test
  void keyShareLockFollowsTheGrant() throws Exception {
    undoBetweenQueryAndRequest(beginWriter("UPDATE stock SET quantity = 0 WHERE id = 1"));

    startReader(Scope.GLOBAL, createReader("SELECT quantity FROM stock WHERE id = 1 FOR KEY SHARE"))
        .join();

    assertThat(receivedValues).containsExactly("10");
  }

  /** The first query makes the overlap independent of the state of the pool. */
  private ConnectionAction createReader(String sql) {
    return inTransaction(
        connection -> {
          queryString(connection, "SELECT quantity FROM stock WHERE id = 2");
          try (Statement statement = connection.createStatement();
              ResultSet rows = statement.executeQuery(sql)) {
            while (rows.next()) {
              receivedValues.add(rows.getString(1));
            }
          }
        });
  }

  /** Delays the next acquire until its concurrent work, if any, has run and an undo has ended. */
  private void undoBetweenQueryAndRequest(GlobalTransaction writer) {
    AtomicBoolean isUndoDue = new AtomicBoolean(true);
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("acquire") && isUndoDue.getAndSet(false)) {
                if (arguments[arguments.length - 1] instanceof Runnable work) {
                  work.run();
                  arguments[arguments.length - 1] = (Runnable) () -> {};
                }
                CompletableFuture.runAsync(
                        () -> wrapped.rollBack(writer), task -> new Thread(task).start())
                    .join();
              }
              return invocation.call();
            });
  }

  private boolean hasBlockedSession() throws SQLException {
    return !database
        .queryRows(
            "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND wait_event_type = 'Lock'")
        .isEmpty();
  }
}
