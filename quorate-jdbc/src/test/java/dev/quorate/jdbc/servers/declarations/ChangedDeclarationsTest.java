package dev.quorate.jdbc.servers.declarations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.LoggedDeclarations;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import dev.quorate.protocol.ResourceName;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Instances with different declarations run together. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class ChangedDeclarationsTest extends UndecidedWriteTest {
  private static final String DEBIT = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1";
  private static final String CREDIT = "UPDATE stock SET quantity = quantity + 5 WHERE id = 1";
  private static final String ASSIGNMENT = "UPDATE stock SET quantity = 7 WHERE id = 1";
  private static final String QUERY = "SELECT quantity FROM stock WHERE id = 1";

  private final List<ServiceInstance> instances = new ArrayList<>();

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
    database.execute("CREATE TABLE report (amount INT PRIMARY KEY)");
  }

  @AfterEach
  void stopInstances() {
    instances.forEach(ServiceInstance::close);
  }

  @Test
  void newExclusionSkipsNoLockOfAnUndecidedWriter() throws SQLException {
    GlobalTransaction writer = beginWriter(ASSIGNMENT);
    ServiceInstance excluding =
        startInstance(
            createOptions().excludeTable("stock").setLockWaitTimeout(Duration.ofMillis(200)));

    assertSerializationFailure(() -> executeLocally(excluding, ASSIGNMENT));

    wrapped.rollBack(writer);
    createWait().until(excluding.getDataSource()::awaitDeclarations);
    wrapped.assertRefused("stock", ASSIGNMENT, "excluded");
    disconnectInstance(excluding);
    executeLocally(excluding, ASSIGNMENT);
    assertThat(readQuantities()).startsWith("7");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void snapshotFromBeforeTheChangeShowsNoUndoneWrite(boolean excludesTable) throws SQLException {
    startInstance(createReservableOptions());
    GlobalTransaction writer = beginWriter(excludesTable ? ASSIGNMENT : DEBIT);

    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      if (engine != Engine.SQLITE) {
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      }
      connection.setAutoCommit(false);
      queryString(connection, "SELECT count(*) FROM report WHERE amount = 1");
      wrapped.rollBack(writer);
      ServiceInstance updated =
          startInstance(excludesTable ? createOptions().excludeTable("stock") : createOptions());
      createWait()
          .until(() -> readDeclarations(wrapped.getInstance()).equals(readDeclarations(updated)));

      assertThat(queryString(connection, "/* quorate:snapshot */ " + QUERY)).isEqualTo("10");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void checkInTheDatabaseMatchesACreditOfAnUnknownReservableColumn(boolean hasOtherCounter)
      throws SQLException {
    DataSourceOptions.Builder options = createOptions();
    if (hasOtherCounter) {
      options.addReservableColumn("stock", "depot", 0);
    }
    ServiceInstance outdated = startInstance(options.setLockWaitTimeout(Duration.ofMillis(300)));
    LoggedDeclarations known = readDeclarations(outdated);
    outdated.setCoordinatorInterceptor(
        (method, arguments, invocation) ->
            switch (method.getName()) {
              case "getDeclarations" -> known;
              case "checkAsync", "declareAsync" -> new CompletableFuture<>();
              default -> invocation.call();
            });
    GlobalTransaction writer =
        beginWriter(startInstance(options.addReservableColumn("stock", "quantity", 0)), CREDIT);

    assertSerializationFailure(() -> executeLocally(outdated, QUERY));

    reconnectInstance(outdated);
    wrapped.rollBack(writer);
  }

  @Test
  void queryThatWasPlannedBeforeTheChangeWaitsForACredit() throws SQLException {
    assumeTrue(engine != Engine.SQLITE, "needs a query that passes the pause point");
    AtomicBoolean isFirstRun = new AtomicBoolean(true);
    CompletableFuture<GlobalTransaction> writer = new CompletableFuture<>();
    CompletableFuture<Boolean> hasPlan = new CompletableFuture<>();
    wrapped
        .getInstance()
        .getPausePoint()
        .setExecutionListener(
            sql -> {
              if (sql.contains("FROM stock WHERE") && isFirstRun.getAndSet(false)) {
                hasPlan.complete(true);
                writer.join();
              }
            });
    CompletableFuture<Void> reader =
        startReader(
            Scope.LOCAL, connection -> assertThat(queryString(connection, QUERY)).isEqualTo("10"));
    CompletableFuture.anyOf(hasPlan, reader).join();
    assertThat(reader).isNotDone();
    writer.complete(beginWriter(startInstance(createReservableOptions()), CREDIT));

    createWait().until(() -> reader.isDone() || wrapped.readStatus().waiterCount() > 0);
    wrapped.rollBack(writer.join());

    reader.join();
  }

  @Test
  void runningInstanceAdoptsAModificationTime() throws SQLException {
    database.execute("ALTER TABLE stock ADD updated_at TIMESTAMP NULL");
    String debit = DEBIT.replace(" WHERE", ", updated_at = '2021-01-01 00:00:00' WHERE");
    startInstance(createReservableOptions().addModificationTime("stock", "updated_at"));

    wrapped.assertDoesNotWait(debit, debit);

    assertThat(readQuantities()).startsWith("10");
  }

  @Test
  void runningInstanceAdoptsAReservableColumn() throws SQLException {
    startInstance(createReservableOptions());

    wrapped.assertDoesNotWait(DEBIT, DEBIT);
  }

  @Test
  void openLocalTransactionIsReplayedUnderTheNewDeclarations() throws SQLException {
    startReader(
            Scope.GLOBAL,
            inTransaction(
                connection -> {
                  String quantity = queryString(connection, QUERY);
                  if (engine
                      != Engine.SQLITE) { // There it would block the start of the other instance.
                    executeSql(connection, "INSERT INTO report VALUES (0)");
                  }
                  CompletableFuture.runAsync(
                          () -> startInstance(createReservableOptions()),
                          task -> new Thread(task).start())
                      .join();
                  executeSql(connection, "INSERT INTO report VALUES (" + quantity + ")");
                }))
        .join();

    assertThat(database.queryRows("SELECT sum(amount) FROM report")).containsExactly("10");
  }

  @Test
  @ProvisionalReads
  void readOfAnInstanceThatHasMissedTheChangeDependsOnDebits() throws SQLException {
    disconnectInstance(wrapped.getInstance());
    GlobalTransaction writer = beginWriter(startInstance(createReservableOptions()), DEBIT);
    CompletableFuture<Void> reader =
        startWaiter(
            Scope.GLOBAL,
            connection -> {
              String quantity = queryString(connection, QUERY);
              reconnectInstance(wrapped.getInstance());
              executeSql(connection, "INSERT INTO report VALUES (" + quantity + ")");
            });

    writer.rollback();

    assertSerializationFailure(reader::join);
    wrapped.waitUntilSettled();
    assertThat(database.dumpTable("report")).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void requestThatRevealsTheChangeIsRepeatedUnderIt(Scope scope) throws SQLException {
    ServiceInstance outdated = wrapped.getInstance();
    LoggedDeclarations former = readDeclarations(outdated);
    GlobalTransaction writer = beginWriter(startInstance(createReservableOptions()), DEBIT);
    AtomicBoolean hasReply = new AtomicBoolean();
    outdated.setCoordinatorInterceptor(
        (method, arguments, invocation) -> {
          Object result = invocation.call();
          hasReply.compareAndSet(false, method.getName().matches("acquire|check"));
          return result instanceof LoggedDeclarations && !hasReply.get() ? former : result;
        });
    CompletableFuture<Void> reader =
        startWaiter(scope, connection -> executeSql(connection, "INSERT INTO report " + QUERY));

    writer.rollback();
    reader.join();

    assertThat(database.queryRows("SELECT amount FROM report")).containsExactly("10");
  }

  @Test
  void disconnectedInstanceCannotUseAnExclusionThatHasEnded() throws SQLException {
    ServiceInstance former = startInstance(createOptions().excludeTable("stock"));
    disconnectInstance(former);
    executeLocally(former, DEBIT);
    GlobalTransaction writer = beginWriter(startInstance(createOptions()), ASSIGNMENT);

    for (String sql :
        List.of(
            ASSIGNMENT,
            QUERY,
            "INSERT INTO stock VALUES (4, 0, 0)",
            "INSERT INTO stock VALUES (1, 0, 0)",
            "DELETE FROM stock",
            "INSERT INTO report " + QUERY)) {
      assertThatThrownBy(() -> executeLocally(former, sql), "%s", sql)
          .hasMessageContaining("the excluded tables");
    }

    reconnectInstance(former);
    wrapped.rollBack(writer);
    executeLocally(former, DEBIT);
    assertThat(readQuantities()).containsExactly("8", "20", "30");
    assertThatThrownBy(() -> beginWriter(former, DEBIT)).hasMessageContaining("excluded");
  }

  @Test
  void writeThatCommitsAfterItsLeaseHasExpiredSurvivesAnUndo() throws SQLException {
    ServiceInstance former = startInstance(createOptions().excludeTable("stock"));
    disconnectInstance(former);
    CompletableFuture<Void> undoneWrite;

    try (Connection connection = former.getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      executeSql(connection, DEBIT);
      undoneWrite =
          CompletableFuture.runAsync(
              () -> {
                try {
                  wrapped.rollBack(beginWriter(startInstance(createOptions()), ASSIGNMENT));
                } catch (SQLException failure) {
                  throw new IllegalStateException(failure);
                }
              },
              task -> new Thread(task).start());
      if (engine != Engine.SQLITE) { // There the open write blocks the fence.
        createWait().until(() -> readDeclarations(wrapped.getInstance()).content().isEmpty());
      }
      connection.commit();
    }
    undoneWrite.join();

    assertThat(readQuantities()).startsWith("9");
  }

  @Test
  void restartOfAnOldInstanceKeepsTheBoundAndTheVersionOfNewOnes() throws SQLException {
    ServiceInstance updated = startInstance(createReservableOptions());
    updated.getDataSource().addVersionColumn("stock", "depot");
    assertThat(updated.getDataSource().awaitDeclarations()).isTrue();

    ServiceInstance restarted = startInstance(createOptions());

    assertThat(readDeclarations(restarted).content()).isEqualTo("version stock depot");
    assertThat(
            catchSqlFailure(() -> beginWriter(updated, DEBIT.replace("- 1", "- 11"))).getSQLState())
        .isEqualTo("23514");
    wrapped.rollBack(
        beginWriter(restarted, "UPDATE stock SET quantity = 7, depot = 2 WHERE id = 1"));
    assertThat(database.queryRows("SELECT * FROM stock WHERE id = 1")).containsExactly("1,10,3");
    assertThat(readDeclarations(restarted).content()).isEqualTo("version stock depot");
  }

  @Test
  void versionEndsWithItsColumnOrByADeclaration() throws SQLException {
    startInstance(createOptions().addVersionColumn("stock", "dropped_column"));
    wrapped.assertUndone("stock", ASSIGNMENT);

    ServiceInstance unversioned =
        startInstance(createOptions().requireVersionDeclarations(List.of("stock")));

    assertThat(readDeclarations(unversioned).content()).isEmpty();
  }

  @Test
  void declarationOfALaterReleaseRefusesOnlyItsTable() throws SQLException {
    ServiceInstance instance = wrapped.getInstance();
    try (Resource resource =
        instance
            .getClient()
            .openResource(new ResourceName(database.getName()), instance::applyBatch)) {
      resource
          .declareAsync(
              resource.getDeclarations().version(),
              "reservable stock quantity 0 100",
              TestCluster.TIMEOUT)
          .join();
    }

    assertThatThrownBy(() -> beginWriter(DEBIT)).hasMessageContaining("upgrade this instance");
    assertThatThrownBy(() -> executeLocally(instance, DEBIT))
        .hasMessageContaining("upgrade this instance");
    wrapped.assertUndone("report", "INSERT INTO report VALUES (1)");
  }

  @Test
  void changesUnderLoadFailNoTransaction() throws SQLException {
    database.execute("UPDATE stock SET quantity = 1000000");
    AtomicBoolean isStopped = new AtomicBoolean();
    AtomicInteger transactionCount = new AtomicInteger();
    Runnable buyer =
        () -> {
          while (!isStopped.get()) {
            int id = transactionCount.incrementAndGet();
            try (GlobalTransaction transaction =
                beginWriter("INSERT INTO report VALUES (" + id + ")", DEBIT)) {
              if (id % 4 != 0) {
                transaction.commit();
              }
            } catch (SQLException failure) {
              throw new IllegalStateException(failure);
            }
          }
        };
    List<CompletableFuture<Void>> buyers =
        IntStream.range(0, 4)
            .mapToObj(index -> CompletableFuture.runAsync(buyer, task -> new Thread(task).start()))
            .toList();

    try {
      for (boolean isReservable : List.of(true, false, true, false)) {
        int nextCount = transactionCount.get() + 12;
        createWait()
            .until(
                () ->
                    transactionCount.get() > nextCount
                        || buyers.stream().anyMatch(CompletableFuture::isDone));
        ServiceInstance instance =
            startInstance(isReservable ? createReservableOptions() : createOptions());
        assertThat(readDeclarations(instance).content())
            .isEqualTo(isReservable ? "reservable stock quantity 0" : "");
      }
    } finally {
      isStopped.set(true);
      buyers.forEach(CompletableFuture::join);
    }

    wrapped.waitUntilSettled();
    assertThat(
            database.queryRows(
                "SELECT quantity + (SELECT count(*) FROM report) FROM stock WHERE id = 1"))
        .containsExactly("1000000");
  }

  private DataSourceOptions.Builder createReservableOptions() {
    return createOptions().addReservableColumn("stock", "quantity", 0);
  }

  private ServiceInstance startInstance(DataSourceOptions.Builder options) {
    try {
      ServiceInstance instance = new ServiceInstance(database, pool -> {}, options.build());
      instances.add(instance);
      return instance;
    } catch (SQLException failure) {
      throw new IllegalStateException(failure);
    }
  }

  private GlobalTransaction beginWriter(ServiceInstance instance, String sql) throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (TransactionContext.Scope ignored = transaction.getContext().bind();
        Connection connection = instance.getDataSource().getConnection()) {
      executeSql(connection, sql);
    }
    return transaction;
  }

  private static void executeLocally(ServiceInstance instance, String sql) throws SQLException {
    try (Connection connection = instance.getDataSource().getConnection()) {
      executeSql(connection, sql);
    }
  }

  /** Hides later declarations from the wrapper, and fails its requests. */
  private void disconnectInstance(ServiceInstance instance) {
    LoggedDeclarations known = readDeclarations(instance);
    instance.setCoordinatorInterceptor(
        (method, arguments, invocation) -> {
          assertThat(method.getName()).doesNotMatch("(acquire|check)(Async)?");
          return switch (method.getName()) {
            case "getDeclarations" -> known;
            case "declareAsync" -> new CompletableFuture<>();
            default -> invocation.call();
          };
        });
  }

  private static void reconnectInstance(ServiceInstance instance) {
    instance.setCoordinatorInterceptor((method, arguments, invocation) -> invocation.call());
  }

  private LoggedDeclarations readDeclarations(ServiceInstance instance) {
    try (Resource resource =
        instance
            .getClient()
            .openResource(new ResourceName(database.getName()), instance::applyBatch)) {
      return resource.getDeclarations();
    }
  }
}
