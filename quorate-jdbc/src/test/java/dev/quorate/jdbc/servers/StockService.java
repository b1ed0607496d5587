package dev.quorate.jdbc.servers;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import javax.sql.DataSource;

/** A service instance on a table {@code stock}, whose checks and statements a test controls. */
public final class StockService implements AutoCloseable {
  public interface Action {
    void run() throws Exception;
  }

  /** The executions of one kind of prepared statement. */
  public static final class Executions {
    public final AtomicInteger count = new AtomicInteger();
    private final AtomicReference<Action> nextAction = new AtomicReference<>();

    /** Runs {@code action} after the next execution, before its caller sees the result. */
    public void runAfterNext(Action action) {
      nextAction.set(action);
    }

    private void recordExecution() throws Exception {
      count.incrementAndGet();
      Action action = nextAction.getAndSet(null);
      if (action != null) {
        action.run();
      }
    }
  }

  public final Executions queries = new Executions();
  public final Executions summaries = new Executions();
  public final Executions listings = new Executions();
  public final Executions checkpointReads = new Executions();
  public final AtomicInteger checkCount = new AtomicInteger();
  public final QuorateClient client;
  public final HikariDataSource pool = new HikariDataSource();
  public final QuorateDataSource dataSource;

  private volatile CompletableFuture<Boolean> replyRelease =
      CompletableFuture.completedFuture(true);

  /** Takes ownership of {@code client}. */
  public StockService(
      QuorateClient client, String resourceName, String url, DataSourceOptions.Builder options)
      throws SQLException {
    this.client = client;
    pool.setJdbcUrl(url);
    pool.setMinimumIdle(0);
    try {
      dataSource =
          QuorateDataSource.wrap(observeClient(), resourceName, observePool(pool), options.build());
    } catch (SQLException | RuntimeException failure) {
      pool.close();
      client.abort();
      throw failure;
    }
  }

  public static DataSourceOptions.Builder createOptions() {
    return DataSourceOptions.builder().setLockWaitTimeout(Duration.ofSeconds(20));
  }

  /** Creates the rows 1 to 4, each with quantity 10. */
  public static void createStock(String url) throws SQLException {
    AccountService.executeSql(
        url,
        "CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INT)",
        "INSERT INTO stock VALUES (1, 10), (2, 10), (3, 10), (4, 10)");
  }

  /** Returns the quantity of row {@code id}, or 0 if it is absent. */
  public static int readQuantity(Connection connection, int id, int timeoutSeconds)
      throws SQLException {
    try (PreparedStatement query =
        connection.prepareStatement("SELECT quantity FROM stock WHERE id = ?")) {
      query.setInt(1, id);
      query.setQueryTimeout(timeoutSeconds);
      try (var row = query.executeQuery()) {
        return row.next() ? row.getInt(1) : 0;
      }
    }
  }

  public static int readQuantity(DataSource source, int id) throws SQLException {
    try (Connection connection = source.getConnection()) {
      return readQuantity(connection, id, 0);
    }
  }

  /** Asserts that a query of row {@code id} waits until its timeout. */
  public static void assertUnreadable(DataSource source, int id) throws SQLException {
    try (Connection connection = source.getConnection()) {
      assertUnreadable(connection, id);
    }
  }

  public static void assertUnreadable(Connection connection, int id) {
    assertThatThrownBy(() -> readQuantity(connection, id, 1))
        .isInstanceOf(SQLException.class)
        .hasMessageContainingAll("global transaction", "within");
  }

  /** Returns a client whose resources send checks, and poll for no phase-two command. */
  public static QuorateClient disablePhaseTwo(QuorateClient client) {
    return Interceptors.createProxy(
        QuorateClient.class,
        client,
        (method, arguments, invocation) -> {
          if (!method.getName().equals("openResource")) {
            return invocation.call();
          }
          Resource resource = (Resource) invocation.call();
          resource.close();
          return resource;
        });
  }

  public void resetCounts() {
    checkCount.set(0);
    for (Executions executions : List.of(queries, summaries, listings, checkpointReads)) {
      executions.count.set(0);
    }
  }

  /** Returns an undecided transaction that has set the quantity of row {@code id}. */
  public GlobalTransaction prepareUpdate(int id, int quantity) throws SQLException {
    return prepareWrite("UPDATE stock SET quantity = " + quantity + " WHERE id = " + id);
  }

  public GlobalTransaction prepareWrite(String sql) throws SQLException {
    GlobalTransaction transaction = beginTransaction();
    try (TransactionContext.Scope ignored = transaction.getContext().bind();
        Connection connection = dataSource.getConnection()) {
      Queries.executeSql(connection, sql);
    }
    return transaction;
  }

  public GlobalTransaction beginTransaction() {
    return client.beginAsync(TestCluster.TIMEOUT.multipliedBy(5)).join();
  }

  /** Withholds the replies to the checks of local queries, while all other requests succeed. */
  public void withholdCheckReplies() {
    replyRelease = new CompletableFuture<>();
  }

  public void releaseCheckReplies() {
    replyRelease.complete(true);
  }

  public DataSource observePool(DataSource target) {
    return Interceptors.createProxy(
        DataSource.class,
        target,
        (method, arguments, invocation) ->
            method.getName().equals("getConnection")
                ? observeConnection(invocation.call())
                : invocation.call());
  }

  @Override
  public void close() {
    dataSource.close();
    client.abort();
    pool.close();
  }

  private Connection observeConnection(Object connection) {
    return Interceptors.createProxy(
        Connection.class,
        connection,
        (method, arguments, invocation) ->
            method.getName().equals("prepareStatement")
                ? observeStatement((String) arguments[0], invocation.call())
                : invocation.call());
  }

  private Object observeStatement(String sql, Object statement) {
    Executions executions;
    if (sql.contains("SELECT quantity")) {
      executions = queries;
    } else if (sql.contains("COUNT(payload)")) {
      executions = summaries;
    } else if (sql.contains("branch_id, SUBSTR(payload")) {
      executions = listings;
    } else if (sql.startsWith("SELECT COALESCE(MAX(log_index)")
        && !Thread.currentThread().getName().startsWith("quorate-")) {
      executions = checkpointReads;
    } else {
      return statement;
    }
    return Interceptors.createProxy(
        PreparedStatement.class,
        statement,
        (method, arguments, invocation) -> {
          Object result = invocation.call();
          if (method.getName().startsWith("execute")) {
            executions.recordExecution();
          }
          return result;
        });
  }

  private QuorateClient observeClient() {
    return Interceptors.createProxy(
        QuorateClient.class,
        client,
        (method, arguments, invocation) ->
            method.getName().equals("openResource")
                ? observeResource(invocation.call())
                : invocation.call());
  }

  private Resource observeResource(Object resource) {
    return Interceptors.createProxy(
        Resource.class,
        resource,
        (method, arguments, invocation) ->
            method.getName().equals("checkAsync") ? sendCheck(invocation) : invocation.call());
  }

  private CompletableFuture<?> sendCheck(Callable<Object> invocation) throws Exception {
    checkCount.incrementAndGet();
    CompletableFuture<?> reply = (CompletableFuture<?>) invocation.call();
    return replyRelease.isDone() ? reply : replyRelease.thenCompose(released -> reply);
  }
}
