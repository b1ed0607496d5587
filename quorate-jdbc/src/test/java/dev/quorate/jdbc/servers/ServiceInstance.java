package dev.quorate.jdbc.servers;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.Branch;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.internal.transaction.QueryValidator;
import dev.quorate.protocol.ResourceName;
import java.lang.reflect.RecordComponent;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;

/**
 * One instance of a service: a client, a HikariCP pool and the wrapper, with phase two observed.
 */
public final class ServiceInstance implements AutoCloseable {
  private static final int POOL_SIZE = 6;

  private final QuorateClient client = TestCluster.connectClient();
  private final HikariDataSource pool = new HikariDataSource();
  private final PausePoint pausePoint = new PausePoint();
  private final List<String> conflicts = new CopyOnWriteArrayList<>();
  private final List<Long> missingRecordIds = new CopyOnWriteArrayList<>();
  private final QuorateDataSource dataSource;
  private volatile PhaseTwoHandler handler;
  private volatile Interceptors.Interceptor coordinatorInterceptor =
      (method, arguments, invocation) -> invocation.call();
  private volatile long lastBranchId;
  private boolean ignoresCluster;
  private CompletableFuture<Void> resumption = new CompletableFuture<>();
  private CompletableFuture<?> clusterDelivery = CompletableFuture.completedFuture(null);

  public ServiceInstance(
      ScratchDatabase database, Consumer<HikariConfig> poolSettings, DataSourceOptions options)
      throws SQLException {
    this(database, poolSettings, options, /* isStrict= */ false);
  }

  /** {@code isStrict} overrides {@code options}. Most tests write locally from any thread. */
  public ServiceInstance(
      ScratchDatabase database,
      Consumer<HikariConfig> poolSettings,
      DataSourceOptions options,
      boolean isStrict)
      throws SQLException {
    pool.setJdbcUrl(database.getUrl());
    pool.setMaximumPoolSize(POOL_SIZE);
    pool.setMinimumIdle(0);
    poolSettings.accept(pool);
    try {
      dataSource =
          QuorateDataSource.wrap(
              observeClient(),
              database.getName(),
              pausePoint.wrapDataSource(pool),
              copyOptions(options, isStrict));
    } catch (SQLException | RuntimeException failure) {
      pool.close();
      client.abort();
      throw failure;
    }
  }

  public QuorateClient getClient() {
    return client;
  }

  public QuorateDataSource getDataSource() {
    return dataSource;
  }

  public HikariDataSource getPool() {
    return pool;
  }

  /** Intercepts the calls of the resource, and of the branches that it opens from now on. */
  public void setCoordinatorInterceptor(Interceptors.Interceptor interceptor) {
    coordinatorInterceptor = interceptor;
  }

  public PausePoint getPausePoint() {
    return pausePoint;
  }

  /** Returns the description of every conflict that this instance has reported. */
  public List<String> getConflicts() {
    return conflicts;
  }

  public List<Long> getMissingRecordIds() {
    return missingRecordIds;
  }

  public long getLastBranchId() {
    return lastBranchId;
  }

  /** Leaves the cluster's batches unanswered from now on, so that only the test delivers any. */
  public synchronized void stopClusterDeliveries() {
    ignoresCluster = true;
    clusterDelivery.join();
  }

  /** Also delivers the unanswered batches, which the leader does not repeat in time. */
  public synchronized void resumeClusterDeliveries() {
    ignoresCluster = false;
    resumption.complete(null);
    resumption = new CompletableFuture<>();
  }

  /** Delivers {@code batch} as a leader would, without the cluster's knowledge. */
  public CompletableFuture<PhaseTwoReport> applyBatch(PhaseTwoBatch batch) {
    return handler.applyBatch(batch).toCompletableFuture();
  }

  @Override
  public void close() {
    pausePoint.resume();
    dataSource.close();
    client.abort();
    pool.close();
  }

  private static DataSourceOptions copyOptions(DataSourceOptions options, boolean isStrict) {
    try {
      List<Object> values = new ArrayList<>();
      for (RecordComponent component : DataSourceOptions.class.getRecordComponents()) {
        Object value = component.getAccessor().invoke(options);
        values.add(component.getName().equals("isStrict") ? isStrict : value);
      }
      return (DataSourceOptions)
          DataSourceOptions.class.getConstructors()[0].newInstance(values.toArray());
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException("Could not copy " + options, failure);
    }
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

          return observeResource(
              client.openResource((ResourceName) arguments[0], this::receiveBatch));
        });
  }

  private Resource observeResource(Resource resource) {
    return Interceptors.createProxy(
        Resource.class,
        resource,
        (method, arguments, invocation) -> {
          Object result =
              coordinatorInterceptor.interceptCall(
                  method,
                  arguments,
                  method.getName().equals("checkAsync") && Duration.ZERO.equals(arguments[2])
                      ? () -> awaitQueryCheck(invocation.call())
                      : invocation);
          if (result instanceof Branch branch) {
            lastBranchId = branch.getBranchId();
            return Interceptors.createProxy(Branch.class, branch, coordinatorInterceptor);
          }
          return result;
        });
  }

  /**
   * Returns {@code check} after its reply if a local query waits for it. The query would treat a
   * delay of 100 ms as an outage, which only a test's interceptor may cause, and not a busy
   * machine.
   */
  private static Object awaitQueryCheck(Object check) throws ExecutionException {
    boolean isQueryCheck =
        StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
            .walk(
                frames ->
                    frames
                        .map(StackWalker.StackFrame::getDeclaringClass)
                        .filter(
                            type ->
                                type.getPackageName().equals(QueryValidator.class.getPackageName()))
                        .limit(1)
                        .anyMatch(QueryValidator.class::isNestmateOf));
    if (isQueryCheck) {
      try {
        ((CompletableFuture<?>) check).exceptionally(failure -> null).get();
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
      }
    }
    return check;
  }

  private synchronized CompletableFuture<PhaseTwoReport> receiveBatch(PhaseTwoBatch batch) {
    if (ignoresCluster) {
      return resumption.thenCompose(ignored -> receiveBatch(batch));
    }
    CompletableFuture<PhaseTwoReport> delivery = applyBatch(batch).thenApply(this::recordConflicts);
    clusterDelivery = delivery;
    return delivery;
  }

  private PhaseTwoReport recordConflicts(PhaseTwoReport report) {
    if (report instanceof PhaseTwoReport.Applied applied) {
      applied.conflicts().forEach(conflict -> conflicts.add(conflict.description()));
      missingRecordIds.addAll(applied.missingRecordTransactionIds());
    }
    return report;
  }
}
