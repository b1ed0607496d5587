package dev.quorate.jdbc.servers.prepared;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.prepared.PreparedDataSource;
import dev.quorate.jdbc.servers.Interceptors;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.protocol.ResourceName;
import java.lang.reflect.Method;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import javax.sql.DataSource;

/** One instance of a service in prepared mode, whose SQL and batches a test can intercept. */
final class PreparedInstance implements AutoCloseable {
  /** Wraps the execution of one statement that has no parameters. */
  interface SqlInterceptor {
    Object interceptSql(String sql, Callable<Object> execution) throws Exception;
  }

  final QuorateClient client = TestCluster.connectClient();
  final HikariDataSource pool = new HikariDataSource();
  final PreparedDataSource dataSource;
  final List<String> conflicts = new CopyOnWriteArrayList<>();
  volatile SqlInterceptor sqlInterceptor = (sql, execution) -> execution.call();

  /** Gets the SQL of each prepared statement, on the thread that creates it. */
  volatile Consumer<String> preparationListener = sql -> {};

  volatile PhaseTwoBatch lastBatchWithCommit;

  private volatile PhaseTwoHandler handler;
  private CompletableFuture<Void> deliveryGate = CompletableFuture.completedFuture(null);
  private CompletableFuture<?> lastDelivery = deliveryGate;

  PreparedInstance(String url, String resourceName) throws SQLException {
    this(url, resourceName, DataSourceOptions.DEFAULTS);
  }

  PreparedInstance(String url, String resourceName, DataSourceOptions options) throws SQLException {
    pool.setJdbcUrl(url);
    pool.setMaximumPoolSize(10);
    pool.setMinimumIdle(0);
    try {
      dataSource = PreparedDataSource.wrap(observeClient(), resourceName, observePool(), options);
    } catch (SQLException | RuntimeException failure) {
      pool.close();
      client.abort();
      throw failure;
    }
  }

  GlobalTransaction beginTransaction() {
    return client.beginAsync(TestCluster.TIMEOUT).join();
  }

  /** Runs {@code action} in {@code context}, on a connection in autocommit mode. */
  void runBound(TransactionContext context, WrappedDatabase.ConnectionAction action)
      throws Exception {
    try (TransactionContext.Scope ignored = context.bind();
        Connection connection = dataSource.getConnection()) {
      action.runAction(connection);
    }
  }

  void execute(TransactionContext context, String... statements) throws Exception {
    runBound(
        context,
        connection -> {
          for (String sql : statements) {
            Queries.executeSql(connection, sql);
          }
        });
  }

  /** Runs {@code statements} as a participant, which prepares them for its receipt. */
  void serveCall(GlobalTransaction transaction, String... statements) throws Exception {
    try (OutgoingCall call = transaction.getContext().beginCall()) {
      TransactionContext callee = TransactionContext.fromHeader(call.getHeaderValue());
      execute(callee, statements);
      call.recordReceipt(callee.createReceipt());
    }
  }

  /** Waits for the current batch, and delays later ones until the result is completed. */
  synchronized CompletableFuture<Void> holdDeliveries() {
    lastDelivery.join();
    deliveryGate = new CompletableFuture<>();
    return deliveryGate;
  }

  /** Delivers {@code batch} as a leader would, without the cluster's knowledge. */
  PhaseTwoReport applyBatch(PhaseTwoBatch batch) {
    return handler.applyBatch(batch).toCompletableFuture().join();
  }

  @Override
  public void close() {
    dataSource.close();
    client.abort();
    pool.close();
  }

  private QuorateClient observeClient() {
    return Interceptors.createProxy(
        QuorateClient.class,
        client,
        (method, arguments, invocation) -> {
          if (!method.getName().equals("openResource")) {
            return invocation.call();
          }
          handler = (PhaseTwoHandler) arguments[1];
          return client.openResource(
              (ResourceName) arguments[0],
              new PhaseTwoHandler() {
                @Override
                public CompletionStage<PhaseTwoReport> applyBatch(PhaseTwoBatch batch) {
                  return receiveBatch(batch);
                }

                @Override
                public CompletionStage<Boolean> awaitVisibility(long id, Duration timeout) {
                  return handler.awaitVisibility(id, timeout);
                }
              });
        });
  }

  private synchronized CompletableFuture<PhaseTwoReport> receiveBatch(PhaseTwoBatch batch) {
    if (!batch.confirms().isEmpty()) {
      lastBatchWithCommit = batch;
    }
    CompletableFuture<PhaseTwoReport> delivery =
        deliveryGate
            .thenCompose(open -> handler.applyBatch(batch))
            .thenApply(this::recordConflicts);
    lastDelivery = delivery;
    return delivery;
  }

  private PhaseTwoReport recordConflicts(PhaseTwoReport report) {
    if (report instanceof PhaseTwoReport.Applied applied) {
      applied.conflicts().forEach(conflict -> conflicts.add(conflict.description()));
    }
    return report;
  }

  private DataSource observePool() {
    return Interceptors.createProxy(DataSource.class, pool, this::observeCall);
  }

  private Object observeCall(Method method, Object[] arguments, Callable<Object> invocation)
      throws Exception {
    if (method.getName().matches("execute(Update)?") && arguments != null) {
      return sqlInterceptor.interceptSql((String) arguments[0], invocation);
    } else if (method.getName().equals("prepareStatement")) {
      preparationListener.accept((String) arguments[0]);
    }
    Class<?> type = method.getReturnType();
    return type == Connection.class || type == Statement.class
        ? Interceptors.createProxy(type, invocation.call(), this::observeCall)
        : invocation.call();
  }
}
