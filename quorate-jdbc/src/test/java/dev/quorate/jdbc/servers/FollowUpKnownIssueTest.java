package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.internal.dialect.support.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs of marker branches, earlier reads, keyless undos and statement classification. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class FollowUpKnownIssueTest extends UndecidedWriteTest {
  private static final String INDEXED_QUERY = "SELECT MIN(quantity) FROM stock WHERE depot = 1";
  private static final String AUDIT_INSERT = "INSERT INTO audit VALUES (7)";

  @Override
  DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("wallet", "cents", 0);
  }

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
    database.execute(
        "CREATE INDEX stock_depot ON stock (depot)", "CREATE TABLE audit (id INT PRIMARY KEY)");
  }

  @Test
  @ExpectedToFail(value = "A marker declares no marks", withExceptions = AssertionError.class)
  void markerBlocksNoReaderOfAnotherTable() throws Exception {
    GlobalTransaction writer = wrapped.beginTransaction();
    executeInCallee(writer.getContext().getHeaderValue(), AUDIT_INSERT);
    assertDoesNotWaitFor(writer, connection -> queryString(connection, INDEXED_QUERY));
  }

  @Test
  @ExpectedToFail(value = "A marker counts without a write", withExceptions = AssertionError.class)
  void repeatedCallThatWritesOnceCommits() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    String header = transaction.getContext().getHeaderValue();
    for (int execution = 0; execution < 2; execution++) {
      executeInCallee(header, "UPDATE stock SET quantity = 7 WHERE id = 1 AND quantity = 10");
    }
    try {
      assertThatCode(transaction::commit).doesNotThrowAnyException();
    } finally {
      wrapped.waitUntilSettled();
    }
  }

  @Test
  @ExpectedToFail(value = "The undo ignores an added column", withExceptions = AssertionError.class)
  void undoKeepsCommittedKeylessRowThatDiffersInAddedColumn() throws Exception {
    assumeTrue(engine.isMysqlFamily(), "The undo must find the row through the index");
    database.execute(
        "CREATE TABLE tag (purchase_id INT)",
        "INSERT INTO tag VALUES (1), (2), (3), (4), (6), (7), (8), (9)");
    GlobalTransaction writer = beginWriter("INSERT INTO tag VALUES (5)");
    try (Connection connection = openConnection()) {
      executeUpdate(connection, "ALTER TABLE tag ADD weight INT DEFAULT 10");
      executeUpdate(connection, "CREATE INDEX tag_weight ON tag (purchase_id, weight)");
      executeUpdate(connection, "INSERT INTO tag VALUES (5, 3)");
    }
    wrapped.rollBack(writer);
    assertThat(database.queryRows("SELECT weight FROM tag WHERE purchase_id = 5"))
        .containsExactly("3");
  }

  @Test
  @ExpectedToFail(
      value = "Any query removes a rejected indexed one",
      withExceptions = AssertionError.class)
  void retryThatOmitsAnUndoneIndexedQueryKeepsFailing() throws Exception {
    try (Connection connection = openConnection()) {
      GlobalTransaction writer = beginOtherWriter();
      queryString(connection, INDEXED_QUERY);
      wrapped.rollBack(writer);
      for (int attempt = 0; attempt < 2; attempt++) {
        queryString(connection, "SELECT depot FROM stock WHERE id = 2");
        assertSerializationFailure(() -> executeUpdate(connection, AUDIT_INSERT));
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "The skipped query counts as confirmed",
      withExceptions = AssertionError.class)
  void independentWriteConfirmsNoReadOfTheSuspendedTransaction() throws Exception {
    try (Connection connection = openConnection()) {
      GlobalTransaction writer = beginOtherWriter();
      String quantity = queryString(connection, "SELECT quantity FROM stock WHERE id = 1");
      try (TransactionContext.Scope ignoredBinding = writer.getContext().bind();
          TransactionContext.Scope ignoredSuspension = TransactionContext.join(null)) {
        executeUpdate(connection, AUDIT_INSERT);
      }
      wrapped.rollBack(writer);
      assertSerializationFailure(
          () ->
              executeUpdate(
                  connection, "UPDATE stock SET quantity = " + quantity + " WHERE id = 1"));
    }
  }

  @Test
  @ExpectedToFail(value = "A comment hides the verb", withExceptions = AssertionError.class)
  void failedExecuteQueryWithLeadingCommentWritesNothing() throws Exception {
    assumeTrue(engine != Engine.POSTGRESQL, "pgJDBC applies the write too");
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      assertThatThrownBy(() -> statement.executeQuery("/* save */ " + AUDIT_INSERT))
          .isInstanceOf(SQLException.class);
    }
    assertThat(database.dumpTable("audit")).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "A comment counts as an operator", withExceptions = AssertionError.class)
  void debitWithCommentAfterItsGuardTakesAReservation() throws Exception {
    database.execute(
        "CREATE TABLE wallet (id INT PRIMARY KEY, cents INT)",
        "INSERT INTO wallet VALUES (1, 100)");
    String debit = "UPDATE wallet SET cents = cents - 1 WHERE (cents >= 1) /* guard */ AND id = 1";
    assertDoesNotWaitFor(beginWriter(debit), connection -> executeUpdate(connection, debit));
  }

  @Test
  @ExpectedToFail(
      value = "Only the text after a guard is checked",
      withExceptions = AssertionError.class)
  void guardThatIsARightOperandIgnoresUndoneDebit() throws Exception {
    database.execute(
        "CREATE TABLE wallet (id INT PRIMARY KEY, cents INT)",
        "INSERT INTO wallet VALUES (1, 100)");
    GlobalTransaction writer = beginWriter("UPDATE wallet SET cents = cents - 60 WHERE id = 1");
    String debit =
        "UPDATE wallet SET cents = cents - 1 WHERE id = 1 AND false = (id = 1 AND cents > 50)";
    CompletableFuture<Void> result =
        startReader(Scope.GLOBAL, connection -> executeUpdate(connection, debit));
    createWait().until(() -> result.isDone() || wrapped.readStatus().waiterCount() > 0);
    writer.rollback();
    result.join();
    wrapped.waitUntilSettled();
    assertThat(database.queryRows("SELECT cents FROM wallet")).containsExactly("100");
  }

  private void assertDoesNotWaitFor(
      GlobalTransaction writer, WrappedDatabase.ConnectionAction action) {
    CompletableFuture<Void> result = startReader(Scope.GLOBAL, action);
    createWait().until(() -> result.isDone() || wrapped.readStatus().waiterCount() > 0);
    boolean hasWaited = !result.isDone();
    writer.commit();
    result.join();
    wrapped.waitUntilSettled();
    assertThat(hasWaited).as("hasWaited").isFalse();
  }

  /** Runs {@code sql} in a callee of the recipient of {@code header}. */
  private void executeInCallee(String header, String sql) throws SQLException {
    try (TransactionContext.Scope ignored =
            TransactionContext.join(TransactionContext.fromHeader(header).getHeaderValue());
        Connection connection = openConnection()) {
      executeUpdate(connection, sql);
    }
  }

  private GlobalTransaction beginOtherWriter() {
    GlobalTransaction writer = wrapped.beginTransaction();
    wrapped.executeAsync(writer, "UPDATE stock SET quantity = 7 WHERE id = 1").join();
    return writer;
  }

  private Connection openConnection() throws SQLException {
    return wrapped.getInstance().getDataSource().getConnection();
  }
}
