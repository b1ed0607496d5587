package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.internal.product.Queries.queryStrings;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A local transaction whose write has waited for a global lock holds that lock with a ticket. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class QueueTicketTest extends UndecidedWriteTest {
  private static final String QUERY = "SELECT quantity FROM stock WHERE id = ";
  private static final String INCREMENT = "UPDATE stock SET quantity = quantity + 1 WHERE id = ";

  /** Deadlock detection selects its victim by a hash if the ages differ by less than 1 s. */
  private static final long AGE_DIFFERENCE_MS = 2_000;

  @BeforeEach
  void createTable() throws SQLException {
    createStock();
  }

  @Test
  void queriesIgnoreTheirOwnTicket() throws SQLException {
    startTicketHolder(
            connection -> {
              assertThat(queryString(connection, QUERY + 1)).isEqualTo("12");
              assertThat(queryStrings(connection, QUERY + "1 OR id = 2 ORDER BY id"))
                  .containsExactly("12", "20");
              assertThat(queryString(connection, "SELECT (" + QUERY + "1)")).isEqualTo("12");
              assertThat(queryString(connection, "SELECT SUM(quantity) FROM stock"))
                  .isEqualTo("62");
              if (engine != Engine.SQLITE) {
                assertThat(queryString(connection, QUERY + "1 FOR UPDATE")).isEqualTo("12");
              }
              executeUpdate(
                  connection,
                  "INSERT INTO stock SELECT 4, quantity, depot FROM stock WHERE id = 1");
            })
        .join();

    assertThat(readQuantities()).containsExactly("12", "20", "30", "12");
  }

  @Test
  void queryOfAnotherConnectionIgnoresTheTicket() throws SQLException {
    startTicketHolder(
            connection -> {
              for (Scope scope : Scope.values()) {
                startReader(
                        scope, other -> assertThat(queryString(other, QUERY + 1)).isEqualTo("11"))
                    .join();
              }
            })
        .join();
  }

  @Test
  void queryBesideItsTicketOmitsAnUndoneWrite() throws SQLException {
    GlobalTransaction writer = beginWriter(INCREMENT + 2);
    CompletableFuture<Void> holder =
        startWaitingQuery(
            connection -> {
              assertThat(
                      queryStrings(
                          connection, "SELECT quantity FROM stock WHERE id IN (1, 2) ORDER BY id"))
                  .containsExactly("12", "20");
            });

    writer.rollback();

    holder.join();
  }

  @Test
  void waitingQueryReleasesTheTicketThatItsWriterNeeds() throws SQLException {
    GlobalTransaction writer = beginWriter(INCREMENT + 2);
    CompletableFuture<Void> holder =
        startWaitingQuery(
            connection -> {
              assertThat(queryString(connection, QUERY + 2)).isEqualTo("21");
            });

    wrapped.execute(writer, INCREMENT + 1);
    writer.commit();

    holder.join();
    assertThat(readQuantities()).containsExactly("13", "21", "30");
  }

  @Test
  void waitingQueryKeepsTheTicketOfALockingRead() throws SQLException {
    assumeTrue(engine != Engine.SQLITE);
    GlobalTransaction writer = beginWriter(INCREMENT + 2);
    CompletableFuture<Void> holder = startLockingReader();
    CompletableFuture<Void> queuedWriter =
        startReader(Scope.GLOBAL, connection -> executeUpdate(connection, INCREMENT + 1));

    // The query's first wait has a timeout of 1 s.
    createWait()
        .during(Duration.ofMillis(1_500))
        .failFast(queuedWriter::isDone)
        .until(() -> !holder.isDone());
    writer.commit();

    holder.join();
    queuedWriter.join();
    assertThat(readQuantities()).containsExactly("13", "21", "30");
  }

  @Test
  void deadlockOfATicketWithAnOlderWriterHasOneVictim() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL);
    GlobalTransaction writer = beginWriter(INCREMENT + 2);
    Thread.sleep(AGE_DIFFERENCE_MS);

    assertDeadlockHasOneVictim(writer, startLockingReader());
  }

  @Test
  void deadlockOfATicketWithAYoungerWriterHasOneVictim() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL);
    CompletableFuture<Void> queryStart = new CompletableFuture<>();
    CompletableFuture<Void> holder = startLockingReader(queryStart);
    Thread.sleep(AGE_DIFFERENCE_MS);
    GlobalTransaction writer = beginWriter(INCREMENT + 2);
    queryStart.complete(null);
    waitUntilQueryWaits(holder);

    assertDeadlockHasOneVictim(writer, holder);
  }

  @Test
  void transactionOutlastsItsTicket() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL);
    wrapped.close();
    wrapped =
        new WrappedDatabase(
            new ScratchDatabase(engine),
            pool -> {},
            DataSourceOptions.builder().setLockWaitTimeout(Duration.ofSeconds(4)));
    database = wrapped.getDatabase();
    createStock();

    startTicketHolder(
            connection -> {
              createWait().until(() -> wrapped.readStatus().lockCount() == 0);
              executeUpdate(connection, INCREMENT + 2);
            })
        .join();

    assertThat(readQuantities()).containsExactly("12", "21", "30");
  }

  /** Either victim is correct. The detector selects the younger one unless its probe is delayed. */
  private void assertDeadlockHasOneVictim(GlobalTransaction writer, CompletableFuture<Void> holder)
      throws SQLException {
    Throwable writerFailure = catchThrowable(() -> wrapped.execute(writer, INCREMENT + 1));

    if (writerFailure == null) {
      writer.commit();
      assertThat(catchSqlFailure(holder::join).getMessage()).contains("another result");
      assertThat(readQuantities()).containsExactly("12", "21", "30");
    } else {
      assertThat(writerFailure)
          .isInstanceOfSatisfying(
              SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("40001"))
          .hasMessageContaining("DEADLOCK_VICTIM");
      writer.rollback();
      holder.join();
      assertThat(readQuantities()).containsExactly("12", "20", "30");
    }
  }

  /** Returns once a local transaction has waited to lock row 1, and its query waits for row 2. */
  private CompletableFuture<Void> startLockingReader() throws SQLException {
    CompletableFuture<Void> holder = startLockingReader(CompletableFuture.completedFuture(null));
    waitUntilQueryWaits(holder);
    return holder;
  }

  /** Returns once it has locked row 1. Its query of row 2 runs after {@code queryStart}. */
  private CompletableFuture<Void> startLockingReader(CompletableFuture<Void> queryStart)
      throws SQLException {
    GlobalTransaction writer = beginWriter(INCREMENT + 1);
    CompletableFuture<Void> ticketGrant = new CompletableFuture<>();
    CompletableFuture<Void> holder =
        startWaiter(
            Scope.LOCAL,
            inTransaction(
                connection -> {
                  assertThat(queryString(connection, QUERY + "1 FOR UPDATE")).isEqualTo("11");
                  ticketGrant.complete(null);
                  queryStart.join();
                  assertThat(queryString(connection, QUERY + 2)).isNotNull();
                  executeUpdate(connection, INCREMENT + 1);
                }));
    writer.commit();
    createWait().until(() -> holder.isDone() || ticketGrant.isDone());
    return holder;
  }

  private void waitUntilQueryWaits(CompletableFuture<Void> holder) {
    createWait().until(() -> holder.isDone() || wrapped.readStatus().waiterCount() > 0);
  }

  /** Like {@link #startTicketHolder}, and returns once {@code query} waits at the coordinator. */
  private CompletableFuture<Void> startWaitingQuery(ConnectionAction query) throws SQLException {
    CompletableFuture<Void> ticketGrant = new CompletableFuture<>();
    CompletableFuture<Void> holder =
        startTicketHolder(
            connection -> {
              ticketGrant.complete(null);
              query.runAction(connection);
            });
    createWait()
        .until(
            () ->
                holder.isDone()
                    || (ticketGrant.isDone() && wrapped.readStatus().waiterCount() > 0));
    return holder;
  }

  /** Runs {@code action} in a local transaction whose increment of row 1 has waited for another. */
  private CompletableFuture<Void> startTicketHolder(ConnectionAction action) throws SQLException {
    GlobalTransaction writer = beginWriter(INCREMENT + 1);
    CompletableFuture<Void> holder =
        startWaiter(
            Scope.LOCAL,
            inTransaction(
                (Connection connection) -> {
                  executeUpdate(connection, INCREMENT + 1);
                  action.runAction(connection);
                }));
    writer.commit();
    return holder;
  }
}
