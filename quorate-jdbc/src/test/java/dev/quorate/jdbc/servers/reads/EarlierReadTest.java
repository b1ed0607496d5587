package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.transaction.RequestReads;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.SqlCall;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An undone value that an ended local transaction has read is not saved by a later one. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
@ProvisionalReads
final class EarlierReadTest extends UndecidedWriteTest {
  private static final String READ = "SELECT quantity FROM stock WHERE id = ";
  private static final String SAVE = "UPDATE stock SET quantity = 7 WHERE id = ";

  @Test
  void retryThatRepeatsOnlyAQueryOfAnotherRowKeepsFailing() throws Exception {
    createStock();
    try (Connection connection = openConnection()) {
      readUndoneValue(connection, READ + 1);
      for (int attempt = 0; attempt < 2; attempt++) {
        queryString(connection, READ + 2);
        assertSerializationFailure(() -> executeUpdate(connection, SAVE + 2));
      }
      // A loop that skips the failed item continues with a row that it has not read yet.
      queryString(connection, READ + 3);
      assertThat(executeUpdate(connection, SAVE + 3)).isOne();
    }
  }

  @Test
  void requestCannotCopyUndoneValueOfAScanOnAnotherConnection() throws Exception {
    createStock();
    String scan = "SELECT MIN(quantity) FROM stock";
    try (RequestReads unused = RequestReads.beginRequest();
        Connection reader = openConnection();
        Connection writer = openConnection()) {
      readUndoneValue(reader, scan);
      assertSerializationFailure(() -> executeUpdate(writer, "INSERT INTO stock VALUES (4, 7, 0)"));
      executeUpdate(writer, "INSERT INTO stock VALUES (4, " + queryString(reader, scan) + ", 0)");
    }
    assertThat(readQuantities()).containsExactly("10", "20", "30", "10");
  }

  @Test
  void newRunOfAnIndexedQueryDoesNotHideUndoneValue() throws Exception {
    createStock();
    database.execute("CREATE INDEX stock_depot ON stock (depot)");
    String query = "SELECT MIN(quantity) FROM stock WHERE depot = 1";
    try (Connection connection = openConnection()) {
      readUndoneValue(connection, query);
      assertThat(queryString(connection, query)).isEqualTo("10");
      assertSerializationFailure(
          () -> executeUpdate(connection, "INSERT INTO stock VALUES (4, 7, 0)"));
    }
  }

  @Test
  void laterWriteOfTheSuspendedTransactionFailsNoIndependentWrite() throws Exception {
    assumeTrue(engine != Engine.SQLITE, "SQLite has one writer at a time");
    createStock();
    try (Connection independent = openConnection()) {
      executeUpdate(independent, SAVE + 3);
      GlobalTransaction suspended = wrapped.beginTransaction();
      wrapped.runInTransaction(
          suspended,
          inTransaction(
              connection -> {
                executeUpdate(connection, SAVE + 1);
                // The lock precedes the query, so that no background validation confirms it.
                startReader(Scope.LOCAL, unused -> queryString(independent, READ + 1)).join();
                try (TransactionContext.Scope ignored = TransactionContext.join(null)) {
                  executeUpdate(independent, SAVE + 2);
                }
              }));
      wrapped.rollBack(suspended);
    }
    assertThat(readQuantities()).containsExactly("10", "7", "7");
  }

  @Test
  void independentWriteWaitsOnlyForWritersThatAreNotSuspended() throws Exception {
    createStock();
    for (boolean isOtherUndone : List.of(true, false)) {
      try (Connection connection = openConnection()) {
        GlobalTransaction suspended = beginOtherWriter();
        GlobalTransaction other = wrapped.beginTransaction();
        wrapped.executeAsync(other, SAVE + 2).join();
        queryString(connection, "SELECT SUM(quantity) FROM stock WHERE id IN (1, 2)");
        CompletableFuture<Void> decision =
            CompletableFuture.runAsync(
                isOtherUndone ? other::rollback : other::commit,
                CompletableFuture.delayedExecutor(300, TimeUnit.MILLISECONDS));
        try (TransactionContext.Scope ignoredBinding = suspended.getContext().bind();
            TransactionContext.Scope ignoredSuspension = TransactionContext.join(null)) {
          if (isOtherUndone) {
            assertSerializationFailure(() -> executeUpdate(connection, SAVE + 3));
          } else {
            long startNanos = System.nanoTime();
            assertThat(executeUpdate(connection, SAVE + 3)).isOne();
            assertThat(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos))
                .as("elapsed seconds, with a lock wait timeout of 10 s")
                .isLessThan(10);
          }
        } finally {
          decision.join();
          wrapped.rollBack(suspended);
        }
      }
    }
    assertThat(readQuantities()).containsExactly("10", "7", "7");
  }

  @Test
  void independentWriteIgnoresTwoSuspendedWriters() throws Exception {
    assertWriteIgnoresTwoSuspendedWriters("SELECT SUM(quantity) FROM stock WHERE id IN (1, 2)");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void independentWriteIgnoresTwoSuspendedWritersOfAScan() throws Exception {
    assertWriteIgnoresTwoSuspendedWriters("SELECT SUM(quantity) FROM stock");
  }

  private void assertWriteIgnoresTwoSuspendedWriters(String query) throws Exception {
    createStock();
    try (Connection connection = openConnection()) {
      GlobalTransaction outer = beginOtherWriter();
      GlobalTransaction inner = wrapped.beginTransaction();
      wrapped.executeAsync(inner, SAVE + 2).join();
      queryString(connection, query);
      try (TransactionContext.Scope ignoredOuterBinding = outer.getContext().bind();
          TransactionContext.Scope ignoredOuterSuspension = TransactionContext.join(null);
          TransactionContext.Scope ignoredInnerBinding = inner.getContext().bind();
          TransactionContext.Scope ignoredInnerSuspension = TransactionContext.join(null)) {
        assertThatCode(() -> executeUpdate(connection, SAVE + 3)).doesNotThrowAnyException();
      } finally {
        inner.rollback();
        wrapped.rollBack(outer);
      }
      assertSerializationFailure(() -> executeUpdate(connection, SAVE + 3));
    }
  }

  @Test
  void independentWriteSucceedsIfOtherWriterCommitsAfterAnyCheck() throws Exception {
    createStock();
    for (int checkCount = 1; checkCount <= 5; checkCount++) {
      try (Connection connection = openConnection()) {
        writeWhileOtherWriterCommits(connection, checkCount);
      }
    }
  }

  @Test
  void independentWriteWithSessionStateIgnoresSuspendedTransaction() throws Exception {
    createStock();
    try (Connection connection = openConnection()) {
      executeUpdate(connection, "CREATE TEMPORARY TABLE scratch (id INT)");
      writeWhileOtherWriterCommits(connection, 12);
    }
  }

  /** The other writer commits directly after {@code checkCount} checks of the write. */
  private void writeWhileOtherWriterCommits(Connection connection, int checkCount)
      throws Exception {
    GlobalTransaction suspended = beginOtherWriter();
    long suspendedLockCount = wrapped.readStatus().lockCount();
    GlobalTransaction other = wrapped.beginTransaction();
    wrapped.executeAsync(other, SAVE + 2).join();
    queryString(connection, "SELECT SUM(quantity) FROM stock WHERE id IN (1, 2)");
    AtomicInteger remainingCheckCount = new AtomicInteger(checkCount);
    Thread writerThread = Thread.currentThread();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              Object result = invocation.call();
              if (method.getName().equals("check")
                  && Thread.currentThread().equals(writerThread)
                  && remainingCheckCount.decrementAndGet() == 0) {
                other.commit();
                WrappedDatabase.createWait()
                    .until(() -> wrapped.readStatus().lockCount() == suspendedLockCount);
              }
              return result;
            });
    try (TransactionContext.Scope ignoredBinding = suspended.getContext().bind();
        TransactionContext.Scope ignoredSuspension = TransactionContext.join(null)) {
      assertThat(executeUpdate(connection, SAVE + 3)).isOne();
    }
    wrapped.rollBack(suspended);
  }

  @Test
  void everyRowOfAnIndexedQueryIsValidated() throws Exception {
    createStock();
    database.execute("CREATE INDEX stock_depot ON stock (depot)");
    GlobalTransaction writer =
        beginWriter("UPDATE stock SET quantity = 7, depot = 9 WHERE id IN (1, 2)");
    try (Connection reader = openConnection();
        Connection other = openConnection()) {
      assertThat(queryString(reader, "SELECT SUM(quantity) FROM stock WHERE depot = 9"))
          .isEqualTo("14");
      wrapped.rollBack(writer);
      assertSerializationFailure(() -> executeUpdate(other, SAVE + 1));
      assertSerializationFailure(() -> executeUpdate(other, SAVE + 2));
    }
  }

  @Test
  void incrementKeepsTheEarlierReadAndAnyNewQueryEndsItsRejection() throws Exception {
    createStock();
    try (Connection reader = openConnection();
        Connection other = openConnection()) {
      readUndoneValue(reader, READ + 1);
      executeUpdate(other, "UPDATE stock SET depot = depot + 5 WHERE id = 1");
      assertSerializationFailure(() -> executeUpdate(other, SAVE + 1));
      assertSerializationFailure(() -> executeUpdate(other, SAVE + 1));
      assertThat(queryString(other, "SELECT quantity FROM stock WHERE depot = 6")).isEqualTo("10");
      executeUpdate(other, SAVE + 1);
    }
  }

  @Test
  void connectionCannotCopyUndoneValue() throws Exception {
    createStock();
    for (String query : List.of(READ + 1, "SELECT MIN(quantity) FROM stock")) {
      for (String write :
          List.of(
              SAVE + 2,
              "UPDATE stock SET quantity = quantity + 7 WHERE id = 2",
              "INSERT INTO stock VALUES (4, 7, 0)",
              "DELETE FROM stock WHERE id = 3")) {
        try (Connection connection = openConnection()) {
          readUndoneValue(connection, query);
          assertSerializationFailure(() -> executeUpdate(connection, write));
          assertSerializationFailure(() -> executeUpdate(connection, write));
          assertThat(queryString(connection, query)).isEqualTo("10");
          executeUpdate(connection, "UPDATE stock SET quantity = 20 WHERE id = 2");
        }
      }
    }
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  @Test
  void newReadOfTheRowDoesNotHideUndoneValue() throws Exception {
    createStock();
    for (String query : List.of(READ + 1, READ + "1 FOR UPDATE")) {
      try (Connection connection = openConnection()) {
        readUndoneValue(connection, READ + 1);
        assertThat(queryString(connection, query)).isEqualTo("10");
        assertSerializationFailure(() -> executeUpdate(connection, SAVE + 1));
        assertThat(queryString(connection, query)).isEqualTo("10");
        executeUpdate(connection, "UPDATE stock SET quantity = 10 WHERE id = 1");
      }
    }
  }

  @Test
  void readOfRolledBackTransactionIsValidatedByTheNextWrite() throws Exception {
    createStock();
    try (Connection connection = openConnection()) {
      GlobalTransaction writer = beginOtherWriter();
      connection.setAutoCommit(false);
      assertThat(queryString(connection, READ + 1)).isEqualTo("7");
      catchSqlFailure(() -> queryString(connection, "SELECT missing FROM stock"));
      connection.rollback();
      connection.setAutoCommit(true);
      wrapped.rollBack(writer);
      assertSerializationFailure(() -> executeUpdate(connection, SAVE + 1));
    }
  }

  @Test
  void laterQueriesDoNotEvictUndoneRead() throws Exception {
    createStock();
    // The second size exceeds the number of keys that are retained separately.
    for (int keyCount : List.of(1, 200)) {
      for (boolean isSameConnection : List.of(true, false)) {
        try (Connection reader = openConnection();
            Connection other = openConnection()) {
          readUndoneValue(reader, READ + 1);
          GlobalTransaction holder = wrapped.beginTransaction();
          wrapped.executeAsync(holder, SAVE + 3).join();
          for (int index = 1; index <= 70; index++) {
            String keys =
                IntStream.range(1_000 * index, 1_000 * index + keyCount)
                    .mapToObj(Integer::toString)
                    .collect(Collectors.joining(", "));
            queryString(reader, "SELECT depot FROM stock WHERE id IN (3, " + keys + ")");
          }
          wrapped.rollBack(holder);
          Connection writer = isSameConnection ? reader : other;
          assertSerializationFailure(
              () -> executeUpdate(writer, SAVE + (isSameConnection ? 2 : 1)));
          assertThat(queryString(writer, "SELECT quantity, depot FROM stock WHERE id = 1"))
              .isEqualTo("10");
          executeUpdate(writer, "UPDATE stock SET quantity = 10 WHERE id = 1");
        }
      }
    }
  }

  @Test
  void scanWithOtherParametersDoesNotHideUndoneRead() throws Exception {
    createStock();
    GlobalTransaction writer = beginOtherWriter();
    String scan = "SELECT quantity FROM stock WHERE depot = ?";
    try (Connection connection = openConnection()) {
      SqlCall.of(scan, 1).executeUnlessViolating(connection);
      SqlCall.of(scan, 2).executeUnlessViolating(connection);
    }
    wrapped.rollBack(writer);
    try (Connection connection = openConnection()) {
      assertSerializationFailure(() -> executeUpdate(connection, SAVE + 1));
    }
  }

  @Test
  void readThatWasConfirmedInTheBackgroundFailsNoWrite() throws Exception {
    createStock();
    CompletableFuture<Object> confirmation = new CompletableFuture<>();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              Object result = invocation.call();
              if (method.getName().equals("checkAsync")) {
                var unused = ((CompletableFuture<?>) result).thenAccept(confirmation::complete);
              }
              return result;
            });
    try (Connection connection = openConnection()) {
      executeUpdate(connection, SAVE + 3);
      assertThat(queryString(connection, READ + 1)).isEqualTo("10");
      confirmation.get(1, TimeUnit.MINUTES);
      database.execute("UPDATE stock SET quantity = 11 WHERE id = 1");
      wrapped.rollBack(beginOtherWriter());
      executeUpdate(connection, SAVE + 1);
    }
    assertThat(readQuantities()).containsExactly("7", "20", "7");
  }

  @Test
  void independentWriteConfirmsNoReadOfTheSuspendedTransaction() throws Exception {
    createStock();
    try (Connection connection = openConnection()) {
      GlobalTransaction writer = beginOtherWriter();
      String quantity = queryString(connection, "SELECT quantity FROM stock WHERE id = 1");
      try (TransactionContext.Scope ignoredBinding = writer.getContext().bind();
          TransactionContext.Scope ignoredSuspension = TransactionContext.join(null)) {
        executeUpdate(connection, "INSERT INTO stock VALUES (4, 0, 0)");
      }
      wrapped.rollBack(writer);
      assertSerializationFailure(
          () ->
              executeUpdate(
                  connection, "UPDATE stock SET quantity = " + quantity + " WHERE id = 1"));
    }
  }

  @Test
  void retryThatOmitsAnUndoneIndexedQueryKeepsFailing() throws Exception {
    createStock();
    database.execute("CREATE INDEX stock_depot ON stock (depot)");
    String query = "SELECT MIN(quantity) FROM stock WHERE depot = 1";
    try (Connection connection = openConnection()) {
      readUndoneValue(connection, query);
      for (int attempt = 0; attempt < 2; attempt++) {
        queryString(connection, READ + 2);
        assertSerializationFailure(() -> executeUpdate(connection, SAVE + 2));
      }
      assertThat(queryString(connection, query)).isEqualTo("10");
      assertThat(executeUpdate(connection, SAVE + 2)).isOne();
    }
  }

  private GlobalTransaction beginOtherWriter() {
    GlobalTransaction writer = wrapped.beginTransaction();
    wrapped.executeAsync(writer, "UPDATE stock SET quantity = quantity - 3 WHERE id = 1").join();
    return writer;
  }

  private void readUndoneValue(Connection connection, String query) throws SQLException {
    GlobalTransaction writer = beginOtherWriter();
    assertThat(queryString(connection, query)).isEqualTo("7");
    wrapped.rollBack(writer);
  }

  private Connection openConnection() throws SQLException {
    return wrapped.getInstance().getDataSource().getConnection();
  }
}
