package dev.quorate.jdbc.servers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.phasetwo.RecordRepair;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.server.admin.ResourceStatus;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import org.awaitility.core.ConditionFactory;

/** A {@link ScratchDatabase} behind the wrapper and a real coordinator, with assertions. */
public final class WrappedDatabase implements AutoCloseable {
  /** Work on a wrapped connection. */
  public interface ConnectionAction {
    void runAction(Connection connection) throws Exception;
  }

  private final ScratchDatabase database;
  private final Consumer<HikariConfig> poolSettings;
  private final DataSourceOptions options;
  private final List<ServiceInstance> instances = new ArrayList<>();

  public WrappedDatabase(Engine engine) throws SQLException, IOException {
    this(new ScratchDatabase(engine), pool -> {}, DataSourceOptions.builder());
  }

  /** Starts one instance, and takes ownership of {@code database}. */
  public WrappedDatabase(
      ScratchDatabase database,
      Consumer<HikariConfig> poolSettings,
      DataSourceOptions.Builder options)
      throws SQLException {
    this.database = database;
    this.poolSettings = poolSettings;
    this.options = options.build();
    startInstance();
  }

  /** Appends {@code urlOptions}, each with a leading ampersand, to the pool's URL. */
  public static WrappedDatabase createWithUrlOptions(Engine engine, String urlOptions)
      throws SQLException, IOException {
    return new WrappedDatabase(
        new ScratchDatabase(engine),
        pool -> pool.setJdbcUrl(pool.getJdbcUrl() + urlOptions),
        DataSourceOptions.builder());
  }

  public static ConditionFactory createWait() {
    return await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(3))
        .atMost(TestCluster.TIMEOUT);
  }

  public ScratchDatabase getDatabase() {
    return database;
  }

  /** Returns the first instance, which the other methods use. */
  public ServiceInstance getInstance() {
    return instances.get(0);
  }

  public ServiceInstance startInstance() throws SQLException {
    ServiceInstance instance = new ServiceInstance(database, poolSettings, options);
    instances.add(instance);
    return instance;
  }

  /** Begins a transaction that is bound to no thread. */
  public GlobalTransaction beginTransaction() {
    return getInstance().getClient().beginAsync(TestCluster.TIMEOUT.multipliedBy(5)).join();
  }

  /** Runs {@code action} on a new connection, which starts in the pool's autocommit mode. */
  public void runInTransaction(GlobalTransaction transaction, ConnectionAction action)
      throws SQLException {
    try (TransactionContext.Scope ignored = transaction.getContext().bind();
        Connection connection = getInstance().getDataSource().getConnection()) {
      action.runAction(connection);
    } catch (SQLException | RuntimeException failure) {
      throw failure;
    } catch (Exception failure) {
      throw new IllegalStateException(failure);
    }
  }

  /** Runs each statement as one branch. */
  public void execute(GlobalTransaction transaction, String... statements) throws SQLException {
    runInTransaction(transaction, createAction(statements));
  }

  /** Like {@link #execute}, on a new thread. */
  public CompletableFuture<Void> executeAsync(GlobalTransaction transaction, String... statements) {
    return runAsync(transaction, createAction(statements));
  }

  /** Like {@link #runInTransaction}, on a new thread. */
  public CompletableFuture<Void> runAsync(GlobalTransaction transaction, ConnectionAction action) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            runInTransaction(transaction, action);
          } catch (SQLException failure) {
            throw new CompletionException(failure);
          }
        },
        task -> new Thread(task).start());
  }

  /** Rolls back and waits until no other transaction is open either. */
  public void rollBack(GlobalTransaction transaction) {
    transaction.rollback();
    waitUntilSettled();
  }

  /** Waits until the resource has no lock, order or undo record, and fails on a conflict. */
  public void waitUntilSettled() {
    createWait()
        .failFast(() -> assertThat(listConflicts()).as("conflicts").isEmpty())
        .untilAsserted(
            () -> {
              ResourceStatus status = readStatus();
              assertThat(status.lockCount() + status.backlogCount()).as("%s", status).isZero();
              assertThat(QuorateSchema.listUndoRecords(database.getConnection()))
                  .allMatch(QuorateSchema.UndoEntry::isBarrier);
            });
  }

  /** Returns the description of the first conflict. */
  public String waitForConflict() {
    return createWait().until(this::listConflicts, conflicts -> !conflicts.isEmpty()).get(0);
  }

  /** Returns what an operator reads from the database about the conflict of {@code transaction}. */
  public String waitForConflictRows(GlobalTransaction transaction) throws SQLException {
    waitForConflict();
    try (RecordRepair repair =
        new RecordRepair(database.createDataSource(""), database.getName())) {
      return String.join("\n", repair.describeConflicts(transaction.getId()));
    }
  }

  public ResourceStatus readStatus() throws IOException {
    return TestCluster.readStatus(database.getName());
  }

  /** Asserts that {@code statements}, one branch each, change the table and are undone exactly. */
  public void assertUndone(String table, String... statements) throws SQLException {
    assertUndone(List.of(table), createAction(statements));
  }

  public void assertUndone(List<String> tables, ConnectionAction action) throws SQLException {
    List<List<String>> initialRows = database.dumpTables(tables);
    GlobalTransaction transaction = beginTransaction();
    runInTransaction(transaction, action);
    assertThat(database.dumpTables(tables)).as("before the rollback").isNotEqualTo(initialRows);
    rollBack(transaction);
    assertThat(database.dumpTables(tables)).isEqualTo(initialRows);
  }

  /** Asserts that {@code sql} is refused by naming {@code construct}, and changes nothing. */
  public void assertRefused(String table, String sql, String construct) throws SQLException {
    List<String> initialRows = database.dumpTable(table);
    GlobalTransaction transaction = beginTransaction();
    assertThatThrownBy(() -> execute(transaction, sql), "%s", sql)
        .isInstanceOf(SQLFeatureNotSupportedException.class)
        .hasMessageContaining(construct);
    assertThat(database.dumpTable(table)).isEqualTo(initialRows);
    rollBack(transaction);
  }

  /**
   * Asserts that a transaction with {@code secondSql} queues until one with {@code firstSql} has
   * been undone. The second may then violate a constraint. Both roll back.
   */
  public void assertWaits(String firstSql, String secondSql) throws SQLException {
    GlobalTransaction first = beginTransaction();
    GlobalTransaction second = beginTransaction();
    execute(first, firstSql);
    CompletableFuture<Void> waiter = executeAsync(second, secondSql);
    createWait().until(() -> waiter.isDone() || readStatus().waiterCount() > 0);
    assertThat(waiter).as("%s after %s", secondSql, firstSql).isNotDone();
    first.rollback();
    Throwable failure = catchThrowable(waiter::join);
    if (failure != null && !isConstraintViolation(failure.getCause())) {
      throw new AssertionError(secondSql + " failed after its wait", failure);
    }
    rollBack(second);
  }

  /** Asserts that two transactions can run the statements at the same time. Both roll back. */
  public void assertDoesNotWait(String firstSql, String secondSql) throws SQLException {
    GlobalTransaction first = beginTransaction();
    GlobalTransaction second = beginTransaction();
    execute(first, firstSql);
    execute(second, secondSql);
    first.rollback();
    rollBack(second);
  }

  public static boolean isConstraintViolation(Throwable failure) {
    return failure instanceof SQLException sqlFailure
        && (String.valueOf(sqlFailure.getSQLState()).startsWith("23")
            || failure.getMessage().contains("SQLITE_CONSTRAINT"));
  }

  @Override
  public void close() throws SQLException, IOException {
    instances.forEach(ServiceInstance::close);
    database.close();
  }

  private List<String> listConflicts() {
    return instances.stream().flatMap(instance -> instance.getConflicts().stream()).toList();
  }

  private static ConnectionAction createAction(String... statements) {
    return connection -> {
      for (String sql : statements) {
        Queries.executeSql(connection, sql);
      }
    };
  }
}
