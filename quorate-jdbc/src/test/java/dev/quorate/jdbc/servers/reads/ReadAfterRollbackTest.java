package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A value that a rollback discards is not read by its initiator, and not saved by any thread. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class ReadAfterRollbackTest extends UndecidedWriteTest {
  private static final String DEBIT = "UPDATE stock SET quantity = quantity - 3 WHERE id = ";
  private static final String READ = "SELECT quantity FROM stock WHERE id = ";

  private final ExecutorService phaseTwoExecutor = Executors.newSingleThreadExecutor();

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().setPhaseTwoExecutor(phaseTwoExecutor);
  }

  @AfterEach
  void stopExecutor() {
    phaseTwoExecutor.shutdownNow();
  }

  /** The oracle ignores every rolled-back write. A copy is retried from its read after 40001. */
  @Test
  @ProvisionalReads
  void randomCopiesBesideRollbacksEqualTheOracle() throws Exception {
    createStock();
    Random random = new Random(7);
    List<String> expected = new ArrayList<>(List.of("10", "20", "30"));
    for (int round = 0; round < 20; round++) {
      int sourceId = random.nextInt(1, 4);
      boolean keepsConnection = random.nextBoolean();
      int targetId = keepsConnection ? random.nextInt(1, 4) : sourceId;
      String query = READ + sourceId + (random.nextBoolean() ? "" : " + 0 * depot");
      List<GlobalTransaction> writers = new ArrayList<>();
      for (int id = 1; id <= 3; id++) {
        if (id == sourceId || random.nextBoolean()) {
          writers.add(beginWriter(DEBIT + id));
        }
      }
      CountDownLatch resumption = pausePhaseTwo();
      try (Connection reader = openConnection();
          Connection other = openConnection()) {
        reader.setAutoCommit(random.nextBoolean());
        String value = random.nextBoolean() ? queryString(reader, query) : null;
        reader.setAutoCommit(true);
        for (GlobalTransaction writer : writers) {
          switch (random.nextInt(3)) {
            case 0 -> writer.rollback();
            case 1 -> writer.close();
            default -> CompletableFuture.runAsync(writer::rollback).join();
          }
        }
        CompletableFuture.delayedExecutor(20, TimeUnit.MILLISECONDS).execute(resumption::countDown);
        Connection saver = keepsConnection ? reader : other;
        String save = "UPDATE stock SET quantity = %s + 100 WHERE id = " + targetId;
        try {
          executeSql(saver, save.formatted(value == null ? queryString(reader, query) : value));
        } catch (SQLException failure) {
          assertThat(failure.getSQLState()).as("%s", failure).isEqualTo("40001");
          wrapped.waitUntilSettled();
          executeSql(saver, save.formatted(queryString(saver, query)));
        }
      }
      wrapped.waitUntilSettled();
      expected.set(
          targetId - 1, Integer.toString(Integer.parseInt(expected.get(sourceId - 1)) + 100));
      assertThat(readQuantities()).as("round %d", round).isEqualTo(expected);
    }
  }

  @Test
  void readFailsUntilEveryRollbackOfItsThreadIsUndone() throws Exception {
    createStock();
    GlobalTransaction first = beginWriter(DEBIT + 1);
    GlobalTransaction second = beginWriter(DEBIT + 2);
    CountDownLatch resumption = pausePhaseTwo();
    first.getContext().markRollbackOnly();
    assertThatThrownBy(first.commitAsync()::join)
        .hasCauseInstanceOf(TransactionRolledBackException.class);
    second.close();
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      assertThat(queryString(connection, READ + 3)).isEqualTo("30");
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.executeQuery(READ + 1))
          .hasMessageContaining(first.toString());
      resumption.countDown();
      assertThat(queryString(connection, READ + 1)).isEqualTo("10");
      assertThat(queryString(connection, READ + 2)).isEqualTo("20");
    }
  }

  @Test
  void undosOfLiveThreadsOnlyArePolledEachByItself() throws Exception {
    createStock();
    List<GlobalTransaction> writers = new ArrayList<>();
    for (int id = 10; id < 50; id++) {
      writers.add(beginWriter("INSERT INTO stock VALUES (" + id + ", 0, 0)"));
    }
    List<Object> polledIds = new CopyOnWriteArrayList<>();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("hasLocksAsync")) {
                polledIds.add(arguments[0]);
              }
              return invocation.call();
            });
    CountDownLatch resumption = pausePhaseTwo();
    for (GlobalTransaction writer : writers.subList(0, 10)) {
      Thread initiator = new Thread(writer::rollback);
      initiator.start();
      initiator.join();
    }
    writers.subList(10, 40).forEach(GlobalTransaction::rollback);
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      assertThat(queryString(connection, READ + 3)).isEqualTo("30");
      statement.setQueryTimeout(1);
      assertSerializationFailure(() -> statement.executeQuery(READ + 49));
      WrappedDatabase.createWait()
          .atMost(Duration.ofSeconds(30))
          .untilAsserted(
              () -> {
                List<Object> ids = List.copyOf(polledIds);
                assertThat(Set.copyOf(ids.subList(Math.max(0, ids.size() - 70), ids.size())))
                    .hasSize(30);
              });
      resumption.countDown();
      assertThat(queryString(connection, "SELECT COUNT(*) FROM stock WHERE id IN (20, 36, 49)"))
          .isEqualTo("0");
    } finally {
      resumption.countDown();
    }
  }

  @Test
  void readWaitsForBranchWhoseCommitResultIsUnknown() throws Exception {
    createStock();
    wrapped.rollBack(beginWriter(DEBIT + 1));
    GlobalTransaction transaction = wrapped.beginTransaction();
    CountDownLatch resumption = pausePhaseTwo();
    wrapped.getInstance().getPausePoint().loseReplyOnce(() -> readQuantities().contains("7"));
    assertThat(catchSqlFailure(() -> wrapped.execute(transaction, DEBIT + 1)).getSQLState())
        .startsWith("08");
    transaction.rollback();
    try (Connection connection = openConnection()) {
      CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS).execute(resumption::countDown);
      assertThat(queryString(connection, READ + 1)).isEqualTo("10");
    }
  }

  @Test
  @ProvisionalReads
  void finishedUndoDoesNotMakeItsThreadWaitForALaterHolder() throws Exception {
    createStock();
    wrapped.rollBack(beginWriter(DEBIT + 1));
    wrapped.executeAsync(wrapped.beginTransaction(), DEBIT + 1).join();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              assertThat(method.getName()).isNotEqualTo("check");
              return invocation.call();
            });
    try (Connection connection = openConnection()) {
      assertThat(queryString(connection, READ + 1)).isEqualTo("7");
    }
  }

  @Test
  @ProvisionalReads
  void otherThreadCannotSaveUndoneValueInALaterTransaction() throws Exception {
    createStock();
    try (Connection connection = openConnection()) {
      for (String query : List.of(READ + 1, "SELECT MIN(quantity) FROM stock")) {
        for (boolean isAutoCommit : List.of(true, false)) {
          GlobalTransaction writer = wrapped.beginTransaction();
          wrapped.executeAsync(writer, DEBIT + 1).join();
          connection.setAutoCommit(isAutoCommit);
          String save =
              "UPDATE stock SET quantity = " + queryString(connection, query) + " WHERE id = 1";
          connection.setAutoCommit(true);
          CompletableFuture.runAsync(writer::rollback).join();
          assertSerializationFailure(() -> executeSql(connection, save));
          assertThat(readQuantities()).containsExactly("10", "20", "30");
          assertThat(queryString(connection, query)).isEqualTo("10");
          executeSql(connection, "UPDATE stock SET quantity = 10 WHERE id = 1");
        }
      }
    }
  }

  @Test
  void undoThatLeavesTheEarlierResultUnchangedFailsNoWrite() throws Exception {
    createStock();
    try (Connection connection = openConnection()) {
      assertThat(queryString(connection, READ + 1)).isEqualTo("10");
      GlobalTransaction writer = wrapped.beginTransaction();
      wrapped.executeAsync(writer, DEBIT + 1).join();
      wrapped.rollBack(writer);
      executeSql(connection, "UPDATE stock SET quantity = 5 WHERE id = 1");
      assertThat(readQuantities()).containsExactly("5", "20", "30");
    }
  }

  private Connection openConnection() throws SQLException {
    return wrapped.getInstance().getDataSource().getConnection();
  }

  private CountDownLatch pausePhaseTwo() {
    CountDownLatch resumption = new CountDownLatch(1);
    var unused = phaseTwoExecutor.submit(() -> resumption.await(1, TimeUnit.MINUTES));
    return resumption;
  }
}
