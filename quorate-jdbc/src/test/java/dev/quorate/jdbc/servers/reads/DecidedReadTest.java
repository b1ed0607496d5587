package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.internal.product.Queries.queryStrings;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.ReadMode;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A query returns only decided rows. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class DecidedReadTest extends UndecidedWriteTest {
  private static final String UPDATE = "UPDATE stock SET quantity = 7 WHERE id = ";
  private static final String READ = "SELECT quantity FROM stock WHERE id = ";
  private static final String SCAN = "SELECT quantity FROM stock ORDER BY id";
  private static final String SUM = "SELECT SUM(quantity) FROM stock";

  private final List<String> values = new CopyOnWriteArrayList<>();

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("product", "quantity", 0);
  }

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
    database.execute("CREATE INDEX stock_depot ON stock (depot)");
  }

  @Test
  void keyedReadCoversValuesAbsenceAndAggregates() throws Exception {
    assertResultAfterUndo(UPDATE + 1, READ + 1, "10");
    assertResultAfterUndo("DELETE FROM stock WHERE id = 1", READ + 1, "10");
    assertResultAfterUndo("INSERT INTO stock VALUES (4, 7, 2)", READ + 4);
    assertResultAfterUndo("DELETE FROM stock WHERE id = 2", SUM + " WHERE depot = 2", "50");
  }

  @Test
  void valueThatAnyThreadOrConnectionSavesIsNotUndone() throws Exception {
    runAfterUndo(
        UPDATE + 1,
        Scope.LOCAL,
        connection -> {
          String quantity = queryString(connection, READ + 1);
          queryString(connection, READ + 2);
          executeSql(connection, "INSERT INTO stock VALUES (4, " + quantity + ", 0)");
          try (Connection other = openConnection()) {
            executeSql(other, "INSERT INTO stock VALUES (5, " + quantity + ", 0)");
          }
          String save = "UPDATE stock SET quantity = " + quantity + " WHERE id = 1";
          startReader(Scope.LOCAL, other -> executeSql(other, save)).join();
        });
    assertThat(readQuantities()).containsExactly("10", "20", "30", "10", "10");
  }

  @Test
  void writeAfterAReadThatMetAnUndoSucceeds() throws Exception {
    runAfterUndo(
        UPDATE + 1,
        Scope.LOCAL,
        connection -> {
          queryString(connection, READ + 1);
          executeSql(connection, "UPDATE stock SET quantity = 0 WHERE id = 1");
        });
    assertThat(readQuantities()).containsExactly("0", "20", "30");
  }

  @Test
  void ownRolledBackValueCanBeSavedAsOnTheBareDatabase() throws Exception {
    GlobalTransaction writer = beginWriter(UPDATE + 1);
    wrapped.runInTransaction(writer, connection -> values.add(queryString(connection, READ + 1)));
    wrapped.rollBack(writer);
    try (Connection connection = openConnection();
        Connection bare = database.createDataSource("").getConnection()) {
      executeSql(connection, "INSERT INTO stock VALUES (4, " + values.get(0) + ", 0)");
      bare.setAutoCommit(false);
      executeSql(bare, UPDATE + 1);
      String quantity = queryString(bare, READ + 1);
      bare.rollback();
      executeSql(bare, "INSERT INTO stock VALUES (5, " + quantity + ", 0)");
      bare.commit();
    }
    assertThat(readQuantities()).containsExactly("10", "20", "30", "7", "7");
  }

  @Test
  void rangeReturnsNoUndoneRow() throws Exception {
    database.execute(
        "CREATE TABLE depot (id INT PRIMARY KEY, name VARCHAR(9))",
        "INSERT INTO depot VALUES (1, 'a'), (2, 'b')");
    assertResultAfterUndo(UPDATE + 2, SCAN, "10", "20", "30");
    assertResultAfterUndo(UPDATE + 2, "SELECT * FROM stock WHERE quantity < 15", "1");
    assertResultAfterUndo(
        "INSERT INTO stock VALUES (4, 7, 2)",
        "SELECT ABS(s.quantity) FROM stock s WHERE id > 2",
        "30");
    assertResultAfterUndo(
        "UPDATE depot SET name = 'x' WHERE id = 2",
        "SELECT d.name FROM stock s LEFT JOIN depot d ON d.id = s.depot WHERE s.quantity > 25",
        "b");
  }

  @Test
  void indirectRangeThatReturnsTheKeyReturnsNoUndoneRow() throws Exception {
    database.execute("CREATE VIEW low_stock AS SELECT * FROM stock WHERE quantity < 15");
    for (String query :
        List.of(
            "SELECT quantity, id FROM low_stock",
            "WITH low AS (SELECT * FROM stock WHERE quantity < 15) SELECT quantity, id FROM low",
            "SELECT * FROM (SELECT quantity, id FROM stock WHERE quantity < 15) low",
            "SELECT quantity, id FROM stock WHERE quantity < 15 UNION ALL SELECT 0, id FROM stock WHERE id < 0")) {
      assertResultAfterUndo(UPDATE + 2, query, "10");
      runAfterUndo(UPDATE + 2, Scope.LOCAL, streamRows(query));
      assertThat(values).as(query).containsExactly("10", "10");
    }
  }

  @Test
  void rangeReturnsNoUndoneRowWhateverItsKeyIs() throws Exception {
    int tableIndex = 0;
    for (Map.Entry<String, String> key :
        Map.of(
                "k VARCHAR(9) PRIMARY KEY", "'Äb'",
                "k DATE PRIMARY KEY", "'2024-02-03'",
                "k DECIMAL(5, 2) PRIMARY KEY", "1.5",
                "k INT, PRIMARY KEY (k, amount)", "1",
                "k INT", "1")
            .entrySet()) {
      String table = "event" + tableIndex++;
      database.execute("CREATE TABLE " + table + " (amount INT, " + key.getKey() + ")");
      assertResultAfterUndo(
          "INSERT INTO " + table + " VALUES (7, " + key.getValue() + ")",
          "SELECT amount FROM " + table);
    }
  }

  @Test
  void rangeKeepsItsColumnsAndItsType() throws Exception {
    try (Connection connection = openConnection();
        PreparedStatement query =
            connection.prepareStatement("SELECT quantity FROM stock WHERE id < ?")) {
      query.setInt(1, 2);
      ResultSet rows = query.executeQuery();
      assertThat(rows.getMetaData().getColumnCount()).isOne();
      assertThat(rows.getType()).isEqualTo(ResultSet.TYPE_FORWARD_ONLY);
      assertThat(rows.next()).isTrue();
      assertThat(rows.getInt("quantity")).isEqualTo(10);
      assertThatThrownBy(() -> rows.getInt(2)).isInstanceOf(SQLException.class);
      assertThat(rows.next()).isFalse();
    }
  }

  @Test
  void optOutsDoNotWait() throws Exception {
    GlobalTransaction writer = beginWriter(UPDATE + 1);
    try (Connection connection = openConnection()) {
      assertThat(queryString(connection, SUM + " /* quorate:provisional */")).isEqualTo("57");
      assertThat(queryString(connection, READ + "1 /* quorate:provisional */")).isEqualTo("7");
      try (ReadMode.Scope ignored = ReadMode.PROVISIONAL.openScope()) {
        assertThat(queryString(connection, READ + 1)).isEqualTo("7");
      }
      assertThat(ReadMode.getCurrent()).isEqualTo(ReadMode.DECIDED);
    }
    wrapped.rollBack(writer);
  }

  @Test
  void reportsAndAbsenceFromARangeAreDecided() throws Exception {
    assertResultAfterUndo(UPDATE + 1, SUM, "60");
    assertResultAfterUndo("DELETE FROM stock WHERE id = 2", SCAN, "10", "20", "30");
    assertResultAfterUndo("DELETE FROM stock WHERE id = 1", READ + "ABS(1)", "10");
  }

  @Test
  void queryOfAGlobalTransactionIsDecidedExceptForItsOwnWrites() throws Exception {
    runAfterUndo(
        UPDATE + 1,
        Scope.GLOBAL,
        connection -> {
          executeSql(connection, UPDATE + 2);
          values.addAll(queryStrings(connection, SCAN));
        });

    assertThat(values).containsExactly("10", "7", "30");
  }

  @Test
  void queryOfAHeldRowSendsNoRequest() throws Exception {
    GlobalTransaction writer = beginWriter(UPDATE + 1);
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              assertThat(isQueryCheck(method)).isFalse();
              return invocation.call();
            });

    wrapped.runInTransaction(writer, connection -> values.add(queryString(connection, READ + 1)));

    assertThat(values).containsExactly("7");
    wrapped.rollBack(writer);
  }

  @Test
  void queriesThatWaitForEachOtherAreADeadlock() throws Exception {
    GlobalTransaction first = beginWriter(UPDATE + 1);
    GlobalTransaction second = beginWriter(UPDATE + 2);

    List<CompletableFuture<Void>> readers =
        List.of(wrapped.executeAsync(first, READ + 2), wrapped.executeAsync(second, READ + 1));

    assertThat(readers.stream().map(reader -> catchThrowable(reader::join)))
        .filteredOn(Objects::nonNull)
        .singleElement()
        .asString()
        .containsIgnoringCase("deadlock");
    first.rollback();
    wrapped.rollBack(second);
  }

  @Test
  void laterQuerySupersedesOnlyTheColumnsThatItReturns() throws Exception {
    createProduct();
    String save = "UPDATE product SET quantity = 99 WHERE id = 1";
    for (List<String> statements :
        List.of(
            List.of("SELECT COUNT(*) FROM product WHERE id = 1", save),
            List.of(
                "SELECT id FROM product WHERE id = 1" + chooseSql("", " FOR UPDATE", " FOR UPDATE"),
                save),
            List.of("DELETE FROM product WHERE id = 1"))) {
      GlobalTransaction buyer = wrapped.beginTransaction();
      wrapped.executeAsync(buyer, "UPDATE product SET quantity = quantity - 1 WHERE id = 1").join();
      try (Connection reader = openConnection();
          Connection other = openConnection()) {
        queryString(reader, "SELECT quantity FROM product WHERE id = 1");
        wrapped.rollBack(buyer);
        other.setAutoCommit(false);
        assertSerializationFailure(
            () -> {
              for (String sql : statements) {
                executeSql(other, sql);
              }
              other.commit();
            });
      }
    }
  }

  @Test
  void streamedQueryRunsItsVolatileFunctionBeforeItsValidation() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only its functions take a snapshot for each call");
    database.execute(
        "CREATE FUNCTION read_quantity(n INT) RETURNS INT LANGUAGE plpgsql AS 'BEGIN RETURN ("
            + READ
            + "n); END'");
    try (Connection connection = openConnection();
        Statement query = connection.createStatement()) {
      connection.setAutoCommit(false);
      query.setFetchSize(1);
      ResultSet rows = query.executeQuery("SELECT read_quantity(n) FROM generate_series(1, 3) n");
      GlobalTransaction writer = beginWriter(UPDATE + 3);
      while (rows.next()) {
        values.add(rows.getString(1));
      }
      writer.commit();
    }

    assertThat(values).containsExactly("10", "20", "30");
  }

  @Test
  void creditIsNotReturnedWithoutTheLaterDebitOfItsTransaction() throws Exception {
    createProduct();
    GlobalTransaction writer =
        beginWriter("UPDATE product SET quantity = quantity + 50 WHERE id = 1");
    CompletableFuture<Void> reader =
        startWaiter(
            Scope.LOCAL,
            inTransaction(
                connection -> {
                  queryString(connection, READ + 1);
                  values.add(queryString(connection, "SELECT quantity FROM product WHERE id = 1"));
                }));
    wrapped.execute(writer, "UPDATE product SET quantity = quantity - 40 WHERE id = 1");
    writer.commit();
    reader.join();

    assertThat(values).containsExactly("110");
  }

  @Test
  void debitAfterAQuerySurvivesAnotherCheckoutWithSeveralBranches() throws Exception {
    createProduct();
    String debit = "UPDATE product SET quantity = quantity - 1 WHERE id = 1 AND quantity >= 1";
    GlobalTransaction buyer = wrapped.beginTransaction();
    wrapped.runInTransaction(
        buyer, connection -> queryString(connection, "SELECT quantity FROM product WHERE id = 1"));
    beginWriter(UPDATE + 1, debit, "UPDATE stock SET quantity = 8 WHERE id = 1").commit();
    createWait().until(() -> wrapped.readStatus().lockCount() == 0);

    wrapped.execute(buyer, debit);
    buyer.commit();

    assertThat(database.queryRows("SELECT quantity FROM product")).containsExactly("98");
  }

  @Test
  void snapshotCoversAggregatesAbsenceAndDebits() throws Exception {
    createProduct();
    String comment = " /* quorate:snapshot */";
    assertResultAfterUndo(UPDATE + 1, SUM + comment, "60");
    assertResultAfterUndo("DELETE FROM stock WHERE id = 2", SCAN + comment, "10", "20", "30");
    assertResultAfterUndo(
        "UPDATE product SET quantity = quantity - 1 WHERE id = 1 AND quantity >= 1",
        "SELECT quantity FROM product WHERE id = 1" + comment,
        "100");
  }

  @Test
  @ProvisionalReads
  void absenceFromARangeIsValidatedByALaterWrite() throws Exception {
    GlobalTransaction writer = beginWriter("DELETE FROM stock WHERE id = 2");
    try (Connection connection = openConnection()) {
      assertThat(queryStrings(connection, SCAN)).containsExactly("10", "30");
      wrapped.rollBack(writer);
      assertSerializationFailure(() -> executeUpdate(connection, UPDATE + 1));
    }
  }

  @Test
  void undoneDebitIsValidatedByALaterAssignmentOfTheThread() throws Exception {
    createProduct();
    GlobalTransaction buyer = wrapped.beginTransaction();
    wrapped
        .executeAsync(
            buyer, "UPDATE product SET quantity = quantity - 1 WHERE id = 1 AND quantity >= 1")
        .join();
    try (Connection reader = openConnection();
        Connection other = openConnection()) {
      String quantity = queryString(reader, "SELECT quantity FROM product WHERE id = 1");
      wrapped.rollBack(buyer);
      assertSerializationFailure(
          () ->
              executeUpdate(other, "UPDATE product SET quantity = " + quantity + " WHERE id = 1"));
    }
  }

  @Test
  void productPageDoesNotWaitForDebits() throws Exception {
    createProduct();
    GlobalTransaction buyer =
        beginWriter(
            "UPDATE product SET quantity = quantity - 1, sold = sold + 1 WHERE id = 1 AND quantity >= 1");
    try (Connection connection = openConnection()) {
      for (String predicate : List.of("id = 1", "slug = 'pen'", "category = 5", "id > 0")) {
        assertThat(queryString(connection, "SELECT quantity FROM product WHERE " + predicate))
            .isEqualTo("99");
      }
    }
    wrapped.rollBack(buyer);
  }

  @Test
  void waitHoldsNoConnection() throws Exception {
    ConnectionAction read = connection -> values.add(queryString(connection, READ + 1));
    for (ConnectionAction action : List.of(read, inTransaction(read), inRepeatableRead(read))) {
      GlobalTransaction writer =
          beginWriter("UPDATE stock SET quantity = quantity + 1 WHERE id = 1");
      CompletableFuture<Void> reader = startWaiter(Scope.LOCAL, action);
      assertThat(countBorrowedConnections()).isZero();
      writer.commit();
      reader.join();
    }
    assertThat(values).containsExactly("11", "12", "13");
  }

  @Test
  void ownRollbackOfADebitIsNotRead() throws Exception {
    createProduct();
    for (int attempt = 0; attempt < 5; attempt++) {
      beginWriter("UPDATE product SET quantity = quantity - 1 WHERE id = 1 AND quantity >= 1")
          .rollback();
      try (Connection connection = openConnection()) {
        assertThat(queryString(connection, "SELECT quantity FROM product WHERE id = 1"))
            .isEqualTo("100");
      }
    }
  }

  @Test
  void queryTimeoutLimitsTheWait() throws Exception {
    GlobalTransaction writer = beginWriter(UPDATE + 1);
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.setQueryTimeout(1);
      assertThatThrownBy(() -> statement.executeQuery(READ + 1))
          .hasMessageContainingAll("timed out", "quorate:provisional");
    }
    wrapped.rollBack(writer);
  }

  @Test
  void readDirectlyAfterAGlobalCommitReturnsItsWrites() throws Exception {
    for (int id = 4; id < 14; id++) {
      beginWriter("INSERT INTO stock VALUES (" + id + ", 7, 0)").commit();
      try (Connection connection = openConnection()) {
        String query = id % 2 == 0 ? READ + id : "SELECT quantity FROM stock WHERE id >= " + id;
        assertThat(queryStrings(connection, query)).containsExactly("7");
      }
    }
  }

  @Test
  void readOfARowThatAlwaysHasAWriterEnds() throws Exception {
    ConnectionAction read = connection -> values.add(queryString(connection, SCAN));
    for (ConnectionAction action : List.of(read, inTransaction(read), inRepeatableRead(read))) {
      AtomicReference<GlobalTransaction> writer = new AtomicReference<>(beginWriter(UPDATE + 1));
      wrapped
          .getInstance()
          .setCoordinatorInterceptor(
              (method, arguments, invocation) -> {
                if (!isQueryCheck(method) || arguments[2].equals(Duration.ZERO)) {
                  return invocation.call();
                }
                writer.get().commit();
                Object result = invocation.call();
                if (result instanceof CompletableFuture<?> reply) {
                  reply.join();
                }
                writer.set(wrapped.beginTransaction());
                wrapped
                    .executeAsync(writer.get(), "UPDATE stock SET depot = depot + 1 WHERE id = 1")
                    .join();
                return result;
              });
      startReader(Scope.LOCAL, action).join();
      wrapped.rollBack(writer.get());
      database.execute("UPDATE stock SET quantity = 10 WHERE id = 1");
    }
    assertThat(values).containsExactly("7", "7", "7");
  }

  @Test
  void repeatableReadKeepsItsEarlierResults() throws Exception {
    runAfterUndo(
        UPDATE + 1,
        Scope.LOCAL,
        inRepeatableRead(
            connection -> {
              values.add(queryString(connection, READ + 2));
              values.add(queryString(connection, READ + 1));
              database.execute(UPDATE + 2);
              values.add(queryString(connection, READ + 2));
            }));
    assertThat(values).containsExactly("20", "10", "20");
  }

  @Test
  void repeatableReadFailsIfANewSnapshotChangesAnEarlierResult() throws Exception {
    GlobalTransaction writer = beginWriter(UPDATE + 1);
    CompletableFuture<Void> reader =
        startWaiter(
            Scope.LOCAL,
            inRepeatableRead(
                connection -> {
                  queryString(connection, READ + 2);
                  queryString(connection, READ + 1);
                }));
    database.execute(UPDATE + 2);
    writer.rollback();
    assertSerializationFailure(reader::join);
  }

  @Test
  void readAfterAWriteWaitsWithoutLocksAndKeepsTheWrite() throws Exception {
    GlobalTransaction writer = beginWriter(UPDATE + 1);
    CompletableFuture<Void> reader =
        startWaiter(
            Scope.LOCAL,
            inTransaction(
                connection -> {
                  executeUpdate(
                      connection, "UPDATE stock SET quantity = quantity + 1 WHERE id = 2");
                  values.addAll(queryStrings(connection, SCAN));
                }));
    assertThat(countBorrowedConnections()).isZero();
    writer.rollback();
    reader.join();
    assertThat(values).containsExactly("10", "21", "30").isEqualTo(readQuantities());
  }

  @Test
  void replayedOpenResultReturnsNoUndecidedRow() throws Exception {
    GlobalTransaction first = beginWriter(UPDATE + 1);
    CompletableFuture<Void> reader =
        startWaiter(
            Scope.LOCAL,
            inTransaction(
                connection -> {
                  try (Statement statement = connection.createStatement();
                      ResultSet rows =
                          statement.executeQuery(
                              "SELECT quantity FROM stock WHERE id IN (2, 3) ORDER BY id")) {
                    while (rows.next()) {
                      values.add(rows.getString(1));
                      executeUpdate(connection, "UPDATE stock SET depot = 5 WHERE id = 1");
                    }
                  }
                }));
    GlobalTransaction second = beginWriter(UPDATE + 3);
    first.commit();
    assertSerializationFailure(reader::join);
    assertThat(values).containsExactly("20");
    wrapped.rollBack(second);
  }

  @Test
  void queryBesideAnOpenResultKeepsThatResult() throws Exception {
    GlobalTransaction writer = beginWriter(UPDATE + 1);
    CompletableFuture<Void> reader =
        startWaiter(
            Scope.LOCAL,
            connection -> {
              try (Statement statement = connection.createStatement();
                  ResultSet rows = statement.executeQuery(READ + 2)) {
                values.add(queryString(connection, READ + 1));
                rows.next();
                values.add(rows.getString(1));
              }
            });
    writer.commit();
    reader.join();
    assertThat(values).containsExactly("7", "20");
  }

  @Test
  void smallStreamOfAJoinWaitsOnlyForTheWritersOfItsRows() throws Exception {
    runAfterUndo(UPDATE + 2, Scope.LOCAL, streamRows(SCAN));
    GlobalTransaction writer = beginWriter(UPDATE + 2);
    startReader(
            Scope.LOCAL,
            streamRows(
                "SELECT b.quantity, a.depot FROM stock a LEFT JOIN stock b ON b.id = a.depot WHERE a.id = 1"))
        .join();
    wrapped.rollBack(writer);
    assertThat(values).containsExactly("10", "20", "30", "10");
  }

  @Test
  void largeStreamReturnsNoUndoneRow() throws Exception {
    String padding =
        chooseSql("HEX(ZEROBLOB(200000))", "REPEAT('x', 400000)", "REPEAT('x', 400000)");
    String query =
        "SELECT a.quantity, a.id, b.id, c.id, " + padding + " FROM stock a, stock b, stock c";
    runAfterUndo(UPDATE + 2, Scope.LOCAL, streamRows(query));
    assertThat(values).hasSize(27).containsOnly("10", "20", "30");
  }

  @Test
  void queryDoesNotWaitForATransactionThatItsThreadHasSuspended() throws Exception {
    GlobalTransaction suspended = beginWriter(UPDATE + 1);
    GlobalTransaction other = beginWriter(UPDATE + 2);
    CompletableFuture<Void> reader =
        startWaiter(
            Scope.LOCAL,
            connection -> {
              try (TransactionContext.Scope ignoredBinding = suspended.getContext().bind();
                  TransactionContext.Scope ignoredSuspension = TransactionContext.join(null)) {
                values.addAll(queryStrings(connection, SCAN));
              }
            });
    other.rollback();
    reader.join();
    assertThat(values).containsExactly("7", "20", "30");
    wrapped.rollBack(suspended);
  }

  @Test
  void pollingRelayPublishesExactlyTheCommittedRows() throws Exception {
    database.execute("CREATE TABLE outbox (id INT PRIMARY KEY, payload VARCHAR(9))");
    AtomicBoolean isProducing = new AtomicBoolean(true);
    CompletableFuture<Void> relay =
        startReader(
            Scope.LOCAL,
            connection -> {
              for (boolean isLastPoll = false; !isLastPoll; ) {
                isLastPoll = !isProducing.get();
                for (String payload :
                    queryStrings(connection, "SELECT payload FROM outbox ORDER BY id")) {
                  values.add(payload);
                  try {
                    executeUpdate(connection, "DELETE FROM outbox WHERE id = " + payload);
                  } catch (SQLTransactionRollbackException changedRange) {
                    isLastPoll = false;
                    break; // The delete has validated the poll's absent rows. The next poll repeats
                    // this one.
                  }
                }
              }
            });
    List<String> committed = new ArrayList<>();
    try {
      for (int id = 0; id < 40; id += 2) {
        String insert = "INSERT INTO outbox VALUES (%1$s, '%1$s')";
        GlobalTransaction failing = beginWriter(insert.formatted(id));
        beginWriter(insert.formatted(id + 1)).commit();
        committed.add(Integer.toString(id + 1));
        failing.rollback();
      }
    } finally {
      isProducing.set(false);
    }
    relay.join();
    assertThat(values.stream().distinct()).isEqualTo(committed);
  }

  /** Returns whether the caller is a query's validation, and not a background check. */
  static boolean isQueryCheck(Method method) {
    return method.getName().startsWith("check")
        && StackWalker.getInstance()
            .walk(frames -> frames.anyMatch(frame -> frame.getClassName().endsWith(".QueryWait")));
  }

  private void createProduct() throws SQLException {
    database.execute(
        "CREATE TABLE product (id INT PRIMARY KEY, slug VARCHAR(9) UNIQUE, quantity INT, sold INT, category INT)",
        "CREATE INDEX product_category ON product (category)",
        "INSERT INTO product VALUES (1, 'pen', 100, 0, 5)");
  }

  private void assertResultAfterUndo(String write, String query, String... expected)
      throws SQLException {
    values.clear();
    runAfterUndo(write, Scope.LOCAL, connection -> values.addAll(queryStrings(connection, query)));
    assertThat(values).as(query).containsExactly(expected);
  }

  private ConnectionAction streamRows(String query) {
    return inTransaction(
        connection -> {
          try (PreparedStatement statement = connection.prepareStatement(query)) {
            statement.setFetchSize(engine.usesConnectorJ() ? Integer.MIN_VALUE : 1);
            ResultSet rows = statement.executeQuery();
            while (rows.next()) {
              values.add(rows.getString(1));
            }
          }
        });
  }

  private static ConnectionAction inRepeatableRead(ConnectionAction action) {
    return connection -> {
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      inTransaction(action).runAction(connection);
    };
  }

  /** Excludes the connection of phase two. */
  private int countBorrowedConnections() {
    return wrapped.getInstance().getPool().getHikariPoolMXBean().getActiveConnections() - 1;
  }

  private Connection openConnection() throws SQLException {
    return wrapped.getInstance().getDataSource().getConnection();
  }
}
