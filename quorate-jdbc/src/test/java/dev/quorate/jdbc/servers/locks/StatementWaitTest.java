package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.LockRequest;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A statement waits for the coordinator only if an undo could change its result. */
@MethodSource("listEngines")
final class StatementWaitTest extends UndecidedWriteTest {
  private static final String DEBIT =
      "UPDATE stock SET quantity = quantity - ? WHERE sku = ? AND quantity >= ?";

  private static final String READ_UNCOMMITTED =
      "SET SESSION TRANSACTION ISOLATION LEVEL READ UNCOMMITTED";

  /** For each acquire or check, whether it has marks. */
  private final List<Boolean> requests = new CopyOnWriteArrayList<>();

  static Stream<Engine> listEngines() {
    return Stream.of(Engine.POSTGRESQL, Engine.MYSQL);
  }

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE stock (" + getGeneratedKeyDefinition() + ", quantity INT, sku INT UNIQUE)",
        "INSERT INTO stock (quantity, sku) VALUES (10, 1), (20, 2), (30, 3)",
        "CREATE TABLE purchase (" + getGeneratedKeyDefinition() + ", coupon INT UNIQUE)",
        "INSERT INTO purchase (coupon) VALUES (7)",
        "CREATE TABLE line (purchase_id BIGINT, line_index INT, PRIMARY KEY (purchase_id, line_index), FOREIGN KEY (purchase_id) REFERENCES purchase (id))",
        "CREATE TABLE note ("
            + getGeneratedKeyDefinition()
            + ", purchase_id BIGINT, FOREIGN KEY (purchase_id) REFERENCES purchase (id))");
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("acquire") || method.getName().equals("check")) {
                requests.add(
                    arguments[0] instanceof LockRequest request && !request.marks().isEmpty());
              }
              return invocation.call();
            });
  }

  @Test
  void newParentAndItsChildrenShareOneRequest() throws Exception {
    ConnectionAction action =
        connection -> {
          long purchaseId = insertPurchase(connection);
          executeSql(connection, "INSERT INTO note (purchase_id) VALUES (" + purchaseId + ")");
          try (PreparedStatement insert =
              connection.prepareStatement("INSERT INTO line VALUES (?, ?)")) {
            for (int index = 0; index < 3; index++) {
              insert.setLong(1, purchaseId);
              insert.setInt(2, index);
              insert.addBatch();
            }
            insert.executeBatch();
          }
          executeSql(connection, "UPDATE note SET purchase_id = purchase_id WHERE id = 1");
          assertThat(requests).isEmpty();
        };
    GlobalTransaction transaction = wrapped.beginTransaction();

    wrapped.runInTransaction(transaction, inTransaction(action));

    assertThat(requests).containsExactly(true);
    assertThat(wrapped.readStatus().lockCount()).isGreaterThanOrEqualTo(5);
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT id FROM purchase")).containsExactly("1");
  }

  @Test
  void childOfLockedParentSendsNoRequest() throws Exception {
    assertThat(
            runBranch(
                connection -> {
                  queryString(connection, "SELECT coupon FROM purchase WHERE id = 1 FOR UPDATE");
                  executeSql(connection, "INSERT INTO note (purchase_id) VALUES (1)");
                }))
        .containsExactly(false, true);
  }

  /** Under the REPEATABLE READ of MySQL, the first query takes the snapshot before the grant. */
  @Test
  void lockingReadAfterQueryWaitsOnce() throws Exception {
    ConnectionAction action =
        connection -> {
          queryString(connection, "SELECT quantity FROM stock WHERE id = 2");
          assertThat(queryString(connection, "SELECT quantity FROM stock WHERE id = 1 FOR UPDATE"))
              .isEqualTo("10");
        };

    assertThat(runBranch(action)).containsExactly(false);
    runAfterUndo("UPDATE stock SET quantity = 0 WHERE id = 1", Scope.GLOBAL, inTransaction(action));
  }

  @Test
  void insertWithExplicitUniqueValueWaitsForItsUndecidedDelete() throws Exception {
    assertInsertFailsAfterUndo(
        "DELETE FROM purchase WHERE id = 1", "INSERT INTO purchase (coupon) VALUES (7)");
  }

  @Test
  void childWaitsForItsUndecidedParent() throws Exception {
    assertInsertFailsAfterUndo(
        "INSERT INTO purchase (coupon) VALUES (8)", "INSERT INTO note (purchase_id) VALUES (2)");
  }

  @Test
  void explicitKeyBelowLockedParentWaitsForItsUndecidedDelete() throws Exception {
    database.execute("INSERT INTO line VALUES (1, 1)");
    assertInsertFailsAfterUndo(
        "DELETE FROM line WHERE purchase_id = 1 AND line_index = 1",
        "SELECT coupon FROM purchase WHERE id = 1 FOR UPDATE",
        "INSERT INTO line VALUES (1, 1)");
  }

  /** The writer locks the absent row that the counter names next. */
  @Test
  void commitWaitsForTheLockOfGeneratedKey() throws Exception {
    GlobalTransaction writer = beginWriter("DELETE FROM purchase WHERE id = 2");
    CompletableFuture<Long> purchaseId = new CompletableFuture<>();

    CompletableFuture<Void> inserter =
        startWaiter(
            Scope.GLOBAL,
            inTransaction(connection -> purchaseId.complete(insertPurchase(connection))));

    assertThat(purchaseId).isCompletedWithValue(2L);
    assertThat(database.queryRows("SELECT id FROM purchase")).containsExactly("1");
    writer.rollback();
    inserter.join();
    assertThat(database.queryRows("SELECT id FROM purchase ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void finalWriteCarriesTheMarksOfLaterBranches() throws Exception {
    ConnectionAction debits =
        connection -> {
          debitStock(connection, 1, 1);
          debitStock(connection, 2, 1);
        };
    ConnectionAction scanningUpdate =
        connection -> executeSql(connection, "UPDATE stock SET quantity = 0 WHERE quantity < 0");

    assertThat(runBranch(debits)).containsExactly(false, false, true);
    assertThat(runBranch(debits)).containsExactly(true, true);
    runBranch(
        connection -> {
          debitStock(connection, 1, 1);
          assertThat(debitStock(connection, 2, 1_000)).isZero();
        });
    assertThat(runBranch(debits)).as("after a rejected debit").containsExactly(true, true);
    runBranch(
        connection -> {
          debitStock(connection, 1, 1);
          scanningUpdate.runAction(connection);
        });
    assertThat(runBranch(debits)).as("after a scan").containsExactly(false, false, true);
  }

  @Test
  void updateByPrimaryKeyCarriesItsPredictedMarks() throws Exception {
    database.execute(
        "CREATE TABLE wallet (id INT PRIMARY KEY, balance INT)",
        "INSERT INTO wallet VALUES (1, 9)");
    ConnectionAction update =
        connection ->
            executeSql(connection, "UPDATE wallet SET balance = balance - 1 WHERE id = 1");

    assertThat(runBranch(update)).containsExactly(false, true);
    assertThat(runBranch(update)).containsExactly(true);
  }

  @Test
  void updateByPrimaryKeyCarriesTheIndexMarksOfThePreviousUpdate() throws Exception {
    ConnectionAction update =
        connection ->
            executeSql(connection, "UPDATE stock SET quantity = quantity - 1 WHERE id = 1");

    assertThat(runBranch(update)).containsExactly(false, true);
    assertThat(runBranch(update)).containsExactly(true);
    database.execute("UPDATE stock SET sku = 9 WHERE id = 1");
    assertThat(runBranch(update)).as("with outdated marks").containsExactly(true, true);
    assertThat(runBranch(update)).containsExactly(true);
  }

  /** PostgreSQL sends the query for the row's key with the update, so it learns the key later. */
  @Test
  void requestOverlapsAnUpdateByUniqueKeyOnMysql() throws Exception {
    List<String> quantities = new CopyOnWriteArrayList<>();
    executeSql(database.getConnection(), chooseSql("SELECT 1", READ_UNCOMMITTED));
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (!method.getName().equals("acquire")) {
                return invocation.call();
              }
              quantities.add(readQuantities().get(0));
              Object result = invocation.call();
              quantities.add(readQuantities().get(0));
              return result;
            });
    GlobalTransaction transaction = wrapped.beginTransaction();

    wrapped.runInTransaction(transaction, connection -> debitStock(connection, 1, 1));

    assertThat(quantities).containsExactly("10", chooseSql("10", "9"));
    wrapped.rollBack(transaction);
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  @Test
  void requestPrecedesTheRowLockOnceTheKeyIsKnownOnMysql() throws Exception {
    runBranch(connection -> debitStock(connection, 1, 1));
    List<List<String>> unlockedIds = new CopyOnWriteArrayList<>();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("acquire")) {
                unlockedIds.add(
                    database.queryRows("SELECT id FROM stock WHERE id = 1 FOR UPDATE SKIP LOCKED"));
              }
              return invocation.call();
            });

    runBranch(connection -> debitStock(connection, 1, 1));

    assertThat(unlockedIds).containsExactly(engine.isMysql() ? List.of("1") : List.of());
    assertThat(readQuantities()).containsExactly("8", "20", "30");
  }

  @Test
  void updateWaitsForTheRowToWhichItsUniqueValueHasMoved() throws Exception {
    runBranch(connection -> debitStock(connection, 1, 1));
    database.execute(
        "UPDATE stock SET sku = 4 WHERE id = 1", "UPDATE stock SET sku = 1 WHERE id = 2");
    GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 99 WHERE id = 2");
    CompletableFuture<Integer> updateCount = new CompletableFuture<>();

    CompletableFuture<Void> debit =
        startWaiter(
            Scope.GLOBAL,
            inTransaction(connection -> updateCount.complete(debitStock(connection, 1, 50))));

    writer.rollback();
    debit.join();
    assertThat(updateCount).isCompletedWithValue(0);
    assertThat(readQuantities()).containsExactly("9", "20", "30");
  }

  @Test
  void updateDoesNotWaitForTheRowThatHadItsUniqueValue() throws Exception {
    runBranch(connection -> debitStock(connection, 1, 1));
    database.execute(
        "UPDATE stock SET sku = 4 WHERE id = 1", "UPDATE stock SET sku = 1 WHERE id = 2");
    GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 99 WHERE id = 1");
    GlobalTransaction transaction = wrapped.beginTransaction();

    wrapped.runInTransaction(
        transaction, inTransaction(connection -> debitStock(connection, 1, 1)));

    transaction.commit();
    wrapped.rollBack(writer);
    assertThat(readQuantities()).containsExactly("9", "19", "30");
  }

  @Test
  void updateByUniqueKeyQueuesAfterOneDeclinedRequest() throws Exception {
    GlobalTransaction writer = beginWriter("UPDATE stock SET quantity = 99 WHERE id = 1");
    requests.clear();
    CompletableFuture<Integer> updateCount = new CompletableFuture<>();

    CompletableFuture<Void> debit =
        startWaiter(
            Scope.GLOBAL,
            inTransaction(connection -> updateCount.complete(debitStock(connection, 1, 50))));

    assertThat(requests).as("the declined acquire, a check of the holder, and the wait").hasSize(3);
    writer.rollback();
    debit.join();
    assertThat(updateCount).isCompletedWithValue(0);
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  /** With early marks, each would wait for the other's decision. */
  @Test
  void writersThatScanTheirTableDoNotDeadlock() throws Exception {
    String scan = "SELECT count(*) FROM stock WHERE quantity > 0";
    runBranch(connection -> debitStock(connection, 1, 1));
    runBranch(
        connection -> {
          debitStock(connection, 1, 1);
          queryString(connection, scan);
        });
    CyclicBarrier barrier = new CyclicBarrier(2);

    List<CompletableFuture<Void>> writers =
        Stream.of(1, 2)
            .map(
                sku ->
                    startReader(
                        Scope.GLOBAL,
                        inTransaction(
                            connection -> {
                              debitStock(connection, sku, 1);
                              assertThat(catchThrowable(() -> barrier.await(1, TimeUnit.MINUTES)))
                                  .isNull();
                              queryString(connection, scan);
                            })))
            .toList();

    writers.forEach(CompletableFuture::join);
    assertThat(readQuantities()).containsExactly("7", "19", "30");
  }

  /** The debits hold marks while they wait for a row, and never read marks themselves. */
  @Test
  void deadlockVictimStopsSendingEarlyMarks() throws Exception {
    runBranch(connection -> debitStock(connection, 1, 1));
    CompletableFuture<CompletableFuture<Void>> victim = new CompletableFuture<>();
    CompletableFuture<CompletableFuture<Void>> debits = new CompletableFuture<>();

    // The victim's rollback may invalidate the first scan.
    startScan(victim, 3_000).exceptionally(failure -> null).join();
    assertSerializationFailure(victim.get(1, TimeUnit.MINUTES)::join);
    wrapped.waitUntilSettled();
    startScan(debits, 0).join();
    debits.join().join();

    assertThat(readQuantities()).containsExactly("8", "19", "30");
  }

  /**
   * Locks row 2, starts {@code debits} of rows 1 and 2 after {@code delayMs}, and scans the table
   * while they wait.
   */
  private CompletableFuture<Void> startScan(
      CompletableFuture<CompletableFuture<Void>> debits, long delayMs) {
    ConnectionAction debitAction =
        connection -> {
          debitStock(connection, 1, 1);
          debitStock(connection, 2, 1);
        };
    ConnectionAction scanAction =
        connection -> {
          queryString(connection, "SELECT quantity FROM stock WHERE id = 2 FOR UPDATE");
          connection.commit();
          // The victim is the youngest transaction, and ages have a resolution of 1 s.
          new CompletableFuture<>().completeOnTimeout(null, delayMs, TimeUnit.MILLISECONDS).join();
          debits.complete(startWaiter(Scope.GLOBAL, inTransaction(debitAction)));
          queryString(connection, "SELECT sum(quantity) FROM stock");
        };
    return startReader(Scope.GLOBAL, inTransaction(scanAction));
  }

  private void assertInsertFailsAfterUndo(String writerSql, String... statements) throws Exception {
    GlobalTransaction writer = beginWriter(writerSql);
    CompletableFuture<Boolean> insertEnd = new CompletableFuture<>();
    ConnectionAction action =
        connection -> {
          for (String sql : statements) {
            executeSql(connection, sql);
          }
          insertEnd.complete(true);
        };
    CompletableFuture<Void> inserter = startWaiter(Scope.GLOBAL, inTransaction(action));

    writer.rollback();

    assertThat(catchThrowable(inserter::join).getCause())
        .matches(WrappedDatabase::isConstraintViolation);
    assertThat(insertEnd).isNotDone();
  }

  /** Commits {@code action} globally, and returns its {@link #requests}. */
  private List<Boolean> runBranch(ConnectionAction action) throws SQLException {
    requests.clear();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(transaction, inTransaction(action));
    transaction.commit();
    List<Boolean> branchRequests = List.copyOf(requests);
    wrapped.waitUntilSettled();
    return branchRequests;
  }

  private static int debitStock(Connection connection, int sku, int quantity) throws SQLException {
    try (PreparedStatement debit = connection.prepareStatement(DEBIT)) {
      debit.setInt(1, quantity);
      debit.setInt(2, sku);
      debit.setInt(3, quantity);
      return debit.executeUpdate();
    }
  }

  private static long insertPurchase(Connection connection) throws SQLException {
    try (Statement insert = connection.createStatement()) {
      insert.executeUpdate(
          "INSERT INTO purchase (coupon) VALUES (NULL)", Statement.RETURN_GENERATED_KEYS);
      ResultSet keys = insert.getGeneratedKeys();
      keys.next();
      return keys.getLong(1);
    }
  }
}
