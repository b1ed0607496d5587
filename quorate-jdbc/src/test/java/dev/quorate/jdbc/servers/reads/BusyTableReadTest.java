package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.internal.product.Queries.queryStrings;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.WriterPause;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reports on a table that always has an undecided write which will be undone. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class BusyTableReadTest extends UndecidedWriteTest {
  private static final String UPDATE = "UPDATE stock SET quantity = -1 WHERE id = ";
  private static final String LATEST = "SELECT quantity FROM stock ORDER BY id DESC ";

  private final List<String> values = new CopyOnWriteArrayList<>();

  @Test
  void pageIsFullWithoutItsUndoneInserts() throws Exception {
    createStock();
    runBesideRollbacks(this::formatInsert, collectRows(LATEST + "LIMIT 2"));
    String limit = chooseSql("", "OFFSET 0 ROWS FETCH FIRST ? ROWS ONLY", "LIMIT 0, ?");
    runBesideRollbacks(
        this::formatInsert,
        inTransaction(
            connection -> {
              try (PreparedStatement query = connection.prepareStatement(LATEST + limit)) {
                query.setInt(1, 2);
                for (ResultSet rows = query.executeQuery(); rows.next(); ) {
                  assertThat(rows.getMetaData().getColumnCount()).isOne();
                  values.add(rows.getString(1));
                }
              }
            }));
    assertThat(values).containsExactly("30", "20", "30", "20");
  }

  @Test
  void exportNeverShowsHalfOfALocalTransaction() throws Exception {
    createStock();
    runBesideRollbacks(
        index -> {
          transferQuantity();
          return index < 6 ? UPDATE + 1 : formatInsert(index);
        },
        collectRows("SELECT quantity FROM stock"));
    assertThat(values).hasSize(3).doesNotContain("-1");
    assertThat(values.stream().mapToInt(Integer::parseInt).sum()).isEqualTo(60);
  }

  @Test
  void exportEndsAlthoughEveryRunContainsAnUndoneUpdate() throws Exception {
    createStock();
    AtomicInteger runCount = new AtomicInteger();
    wrapped
        .getInstance()
        .getPausePoint()
        .setExecutionListener(sql -> runCount.addAndGet(sql.contains(LATEST.strip()) ? 1 : 0));
    runBesideRollbacks(
        index -> UPDATE + (index % 3 + 1),
        connection -> {
          try (Statement query = connection.createStatement()) {
            for (ResultSet rows = query.executeQuery(LATEST); rows.next(); ) {
              values.add(rows.getString(1));
            }
          }
        });
    assertThat(values).containsExactly("30", "20", "10");
    assertThat(runCount)
        .as("at most four runs before the pause, and one in it")
        .hasValueBetween(3, 5);
  }

  @Test
  void exportKeepsTheRowsOfUndoneUpdatesInOrder() throws Exception {
    createStock();
    runBesideRollbacks(
        index -> index < 6 ? UPDATE + (index % 2 + 2) : formatInsert(index),
        collectRows("SELECT quantity FROM stock ORDER BY quantity"));
    assertThat(values).containsExactly("10", "20", "30");
  }

  @Test
  void copyKeepsTheNumberOfAColumnThatTheDriverMapsToBoolean() throws Exception {
    createStock();
    database.execute(
        "CREATE TABLE depot (id INT PRIMARY KEY, level " + chooseSql("INT", "TINYINT(1)") + ")",
        "INSERT INTO depot VALUES (1, -3), (2, 2)");
    runBesideRollbacks(
        this::formatInsert,
        connection -> {
          try (Statement query = connection.createStatement();
              ResultSet rows =
                  query.executeQuery(
                      "SELECT d.level FROM stock s JOIN depot d ON d.id = s.depot ORDER BY s.id")) {
            while (rows.next()) {
              values.add(rows.getInt(1) + " " + rows.getByte(1) + " " + rows.getDouble(1));
            }
          }
        });
    assertThat(values).containsExactly("-3 -3 -3.0", "2 2 2.0", "2 2 2.0");
  }

  @Test
  void outerJoinKeepsTheParentOfAnUndoneChild() throws Exception {
    createStock();
    database.execute("CREATE TABLE note (id INT PRIMARY KEY, stock_id INT)");
    runBesideRollbacks(
        index -> index < 6 ? "INSERT INTO note VALUES (" + index + ", 2)" : formatInsert(index),
        collectRows(
            "SELECT COALESCE(n.id, s.quantity) FROM stock s LEFT JOIN note n ON n.stock_id = s.id ORDER BY s.id"));
    assertThat(values).containsExactly("10", "20", "30");
  }

  /** The first report loses its snapshot, and so tells the second which table to validate. */
  @Test
  void repeatableReadKeepsItsSnapshotAfterAnUndoneInsert() throws Exception {
    createStock();
    assertSerializationFailure(
        () -> runAfterUndo(formatInsert(0), Scope.LOCAL, this::runRepeatableReport));
    database.execute("UPDATE stock SET quantity = 20 WHERE id = 2");
    values.clear();

    runAfterUndo(formatInsert(0), Scope.LOCAL, this::runRepeatableReport);

    assertThat(values).containsExactly("20", "30", "20");
  }

  @Test
  @ExpectedToFail(withExceptions = CompletionException.class)
  void firstRepeatableReadKeepsItsSnapshotAfterAnUndoneInsert() throws Exception {
    createStock();
    runAfterUndo(formatInsert(0), Scope.LOCAL, this::runRepeatableReport);
    assertThat(values).containsExactly("20", "30", "20");
  }

  @Test
  @ExpectedToFail(withExceptions = CompletionException.class)
  void lastQueryWithoutAPermitKeepsItsSnapshotAfterAnUndoneInsert() throws Exception {
    createStock();
    GlobalTransaction blocker = beginWriter(UPDATE + 1);
    List<CompletableFuture<?>> permitHolders = startPermitHolders();
    GlobalTransaction writer = beginWriter(formatInsert(0));
    CompletableFuture<Void> report = startReader(Scope.LOCAL, this::runRepeatableReport);
    waitUntilReportReleasesConnection(permitHolders.size());
    writer.rollback();
    blocker.commit();
    permitHolders.forEach(CompletableFuture::join);
    report.join();
    assertThat(values).containsExactly("20", "30", "20");
  }

  @Test
  void lastQueryOfARepeatableReadNeedsNoPermit() throws Exception {
    createStock();
    database.execute("CREATE TABLE note (id INT PRIMARY KEY)");
    GlobalTransaction blocker = beginWriter(UPDATE + 1);
    List<CompletableFuture<?>> permitHolders = startPermitHolders();
    GlobalTransaction writer = beginWriter("INSERT INTO note VALUES (7)");
    CompletableFuture<Void> report =
        startReader(
            Scope.LOCAL, connection -> runRepeatableReport(connection, "SELECT id FROM note"));
    waitUntilReportReleasesConnection(permitHolders.size());
    database.execute("INSERT INTO note VALUES (8)");
    writer.commit();
    report.join();
    blocker.commit();
    permitHolders.forEach(CompletableFuture::join);
    assertThat(values).containsExactly("20", "7");
  }

  /** The undo invalidates the snapshot, so the report is replayed and row 2 must not change. */
  @Test
  void lastQueryWithoutAPermitOmitsAnUndoneInsert() throws Exception {
    createStock();
    GlobalTransaction blocker = beginWriter(UPDATE + 1);
    List<CompletableFuture<?>> permitHolders = startPermitHolders();
    GlobalTransaction writer = beginWriter(formatInsert(0));
    CompletableFuture<Void> report =
        startReader(
            Scope.LOCAL,
            connection -> {
              connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
              connection.setAutoCommit(false);
              values.add(queryString(connection, "SELECT quantity FROM stock WHERE id = 2"));
              values.addAll(queryStrings(connection, LATEST + "LIMIT 2"));
              connection.commit();
            });
    waitUntilReportReleasesConnection(permitHolders.size());
    writer.rollback();
    blocker.commit();
    report.join();
    permitHolders.forEach(CompletableFuture::join);
    assertThat(values).containsExactly("20", "30", "20");
  }

  @Test
  void queriesOfARepeatableReadShareTheValidationOfATable() throws Exception {
    createStock();

    runBesideRollbacks(
        this::formatInsert,
        connection -> {
          connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          connection.setAutoCommit(false);
          values.addAll(queryStrings(connection, LATEST + "LIMIT 2"));
          // The pause has ended, and these writers follow the snapshot.
          beginWriter(UPDATE + 3, "UPDATE stock SET quantity = 31 WHERE id = 3").commit();
          values.add(queryString(connection, "SELECT SUM(quantity) FROM stock"));
          values.add(queryString(connection, "SELECT quantity FROM stock WHERE id = 3"));
          connection.commit();
        });

    assertThat(values).containsExactly("30", "20", "60", "30");
  }

  @Test
  void repeatedKeyOfARepeatableReadIgnoresLaterWriters() throws Exception {
    createStock();

    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      connection.setAutoCommit(false);
      values.add(queryString(connection, "SELECT quantity FROM stock WHERE id = 3"));
      beginWriter(UPDATE + 3, "UPDATE stock SET quantity = 31 WHERE id = 3").commit();
      values.add(queryString(connection, "SELECT SUM(quantity) FROM stock WHERE id = 3"));
      connection.commit();
    }

    assertThat(values).containsExactly("30", "30");
  }

  @Test
  void slowQueryRunsAfterItsPauseHasEnded() throws Exception {
    createStock();
    String query =
        "SELECT SUM(quantity), " + chooseSql("pg_sleep(0.15)", "SLEEP(0.15)") + " FROM stock";

    runBesideRollbacks(
        this::formatInsert,
        connection -> {
          connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
          connection.setAutoCommit(false);
          wrapped
              .getInstance()
              .getPausePoint()
              .setExecutionListener(
                  sql -> {
                    if (sql.contains("SUM(quantity)")) {
                      createWait()
                          .until(
                              () ->
                                  wrapped.readStatus().waiterCount()
                                      == 0); // No writer is deferred.
                    }
                  });
          values.add(queryString(connection, query));
          database.execute("UPDATE stock SET quantity = 11 WHERE id = 1");
          values.add(queryString(connection, "SELECT quantity FROM stock WHERE id = 1"));
          connection.commit();
        });

    assertThat(values).containsExactly("60", "11");
  }

  @Test
  void rangeWriteEndsAlthoughEveryRunContainsAnUndoneInsert() throws Exception {
    createStock();

    runBesideRollbacks(
        this::formatInsert,
        connection ->
            executeUpdate(connection, "UPDATE stock SET quantity = 0 WHERE quantity > 25"));

    assertThat(readQuantities()).containsExactly("10", "20", "0");
  }

  @Test
  void readerWithoutAPermitYieldsItsConnectionToABranch() throws Exception {
    createStock();
    GlobalTransaction writer = beginWriter(UPDATE + 1);
    List<CompletableFuture<?>> tasks = startPermitHolders();
    ServiceInstance instance = wrapped.getInstance();
    AtomicInteger waitCount = new AtomicInteger();
    Thread testThread = Thread.currentThread();
    instance.setCoordinatorInterceptor(
        (method, arguments, invocation) -> {
          if (Thread.currentThread().equals(testThread) && isQueryWait(method, arguments)) {
            waitCount.incrementAndGet();
          }
          return invocation.call();
        });
    GlobalTransaction starved = wrapped.beginTransaction();
    try (Connection ignored = instance.getPool().getConnection();
        Connection last = instance.getDataSource().getConnection()) {
      queryString(last, "SELECT 1");
      tasks.add(wrapped.executeAsync(starved, UPDATE + 2));
      createWait()
          .during(Duration.ofMillis(200))
          .until(() -> instance.getPool().getHikariPoolMXBean().getThreadsAwaitingConnection() > 0);
      assertSerializationFailure(() -> readBesideOpenResult(last));
    }
    writer.commit();
    assertThat(waitCount).hasValue(0);
    tasks.forEach(CompletableFuture::join);
    starved.commit();
  }

  @Test
  @ExpectedToFail(withExceptions = SQLException.class)
  void largeStreamIgnoresWritersOfOtherRows() throws Exception {
    createStock();
    GlobalTransaction writer = beginWriter(formatInsert(0));
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection();
        Statement query = connection.createStatement()) {
      connection.setAutoCommit(false);
      query.setQueryTimeout(1);
      query.setFetchSize(engine.usesConnectorJ() ? Integer.MIN_VALUE : 1);
      String sql = "SELECT id, REPEAT('x', 3000000) FROM stock WHERE id < 4";
      assertThat(query.executeQuery(sql).next()).isTrue();
    } finally {
      wrapped.rollBack(writer);
    }
  }

  /** The report has released its connection when only phase two and the permit holders have one. */
  private void waitUntilReportReleasesConnection(int permitHolderCount) {
    createWait()
        .until(
            () ->
                !values.isEmpty()
                    && wrapped.getInstance().getPool().getHikariPoolMXBean().getActiveConnections()
                        == permitHolderCount + 1);
  }

  private void runRepeatableReport(Connection connection) throws SQLException {
    runRepeatableReport(connection, LATEST + "LIMIT 2");
  }

  private void runRepeatableReport(Connection connection, String lastQuery) throws SQLException {
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    connection.setAutoCommit(false);
    values.add(queryString(connection, "SELECT quantity FROM stock WHERE id = 2"));
    database.execute("UPDATE stock SET quantity = 21 WHERE id = 2");
    values.addAll(queryStrings(connection, lastQuery));
    connection.commit();
  }

  private static void readBesideOpenResult(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.executeQuery("SELECT 1");
      queryString(connection, "SELECT quantity FROM stock WHERE id = 1");
    }
  }

  /** Takes all permits of queries, until the writer of row 1 ends. */
  private List<CompletableFuture<?>> startPermitHolders() {
    List<CompletableFuture<?>> readers = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      readers.add(startReader(Scope.LOCAL, BusyTableReadTest::readBesideOpenResult));
    }
    createWait().until(() -> wrapped.readStatus().waiterCount() == readers.size());
    return readers;
  }

  /** Moves one unit from row 2 to row 1 in one local transaction. */
  private void transferQuantity() {
    try {
      database.execute("UPDATE stock SET quantity = quantity + 3 - 2 * id WHERE id IN (1, 2)");
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private String formatInsert(int index) {
    return "INSERT INTO stock VALUES (" + (index + 4) + ", -1, 1)";
  }

  private ConnectionAction collectRows(String query) {
    return connection -> values.addAll(queryStrings(connection, query));
  }

  /**
   * During each wait of {@code reader}, undoes one of {@code writes} and makes the next one. During
   * a pause, that one is deferred.
   */
  private void runBesideRollbacks(IntFunction<String> writes, ConnectionAction reader)
      throws SQLException {
    AtomicInteger writeIndex = new AtomicInteger();
    AtomicReference<GlobalTransaction> writer = new AtomicReference<>(beginWriter(writes.apply(0)));
    AtomicReference<CompletableFuture<Void>> write =
        new AtomicReference<>(CompletableFuture.completedFuture(null));
    AtomicReference<Thread> readerThread = new AtomicReference<>();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              boolean isPause = method.getName().equals("pauseWriters");
              boolean isWait =
                  method.getName().matches("check(Async)?")
                      && arguments.length == 3
                      && !arguments[2].equals(Duration.ZERO);
              if (!Thread.currentThread().equals(readerThread.get()) || !(isPause || isWait)) {
                return invocation.call();
              }
              write.get().join();
              wrapped.rollBack(writer.get());
              WriterPause pause = isPause ? (WriterPause) invocation.call() : null;
              boolean isPaused = pause != null && pause.getResult().join();
              writer.set(wrapped.beginTransaction());
              write.set(
                  wrapped.executeAsync(writer.get(), writes.apply(writeIndex.incrementAndGet())));
              createWait()
                  .until(
                      () ->
                          write.get().isDone()
                              || (isPaused && wrapped.readStatus().waiterCount() > 0));
              return isPause ? pause : invocation.call();
            });
    try {
      startReader(
              Scope.LOCAL,
              connection -> {
                readerThread.set(Thread.currentThread());
                reader.runAction(connection);
              })
          .join();
    } finally {
      write.get().join();
      wrapped.rollBack(writer.get());
    }
  }

  static boolean isQueryWait(Method method, Object[] arguments) {
    return DecidedReadTest.isQueryCheck(method) && !arguments[2].equals(Duration.ZERO);
  }
}
