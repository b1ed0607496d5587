package dev.quorate.testkit.participant.sql;

import static java.util.Objects.requireNonNull;

import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DeliveryRecord;
import dev.quorate.testkit.history.RecordWriter;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.BranchCallback;
import dev.quorate.testkit.participant.ClientFactory;
import dev.quorate.testkit.participant.InstanceFaults;
import dev.quorate.testkit.participant.ParticipantHost;
import dev.quorate.testkit.participant.rpc.BranchServer;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import javax.sql.DataSource;

/**
 * Runs service instances and serves their branch calls, each on a virtual thread. Instances of one
 * database share a connection pool.
 */
public final class ServiceHost implements ParticipantHost {
  /**
   * Well below the workloads' transaction timeout. Otherwise a saturated database runs only
   * branches that have timed out in the queue, and never recovers.
   */
  private static final long POOL_TIMEOUT_MS = 2_000;

  private static final long CONNECT_TIMEOUT_MS = 5_000;
  private static final long RECONNECT_INTERVAL_NS = 100_000_000;
  private static final int CHECKPOINT_THREAD_COUNT = 3;
  private static final int LOOPS_PER_SERVER_THREAD = 10;

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final List<HikariDataSource> pools = new ArrayList<>();
  private final ScheduledExecutorService checkpointThreads =
      Executors.newScheduledThreadPool(
          CHECKPOINT_THREAD_COUNT, Thread.ofPlatform().name("checkpoint").daemon().factory());
  private final List<SqliteCheckpointer> checkpointers = new ArrayList<>();
  private final Map<Integer, SqlInstance> instances = new HashMap<>();
  private final RecordWriter<DeliveryRecord> deliveryWriter;
  private final BranchServer server;

  /**
   * Starts the instances, on databases that {@link SqlDatabase#createTables} has prepared. Until
   * the host is closed, no other process can open a SQLite database whose instances all run here.
   *
   * @param clientFactories one per event loop; the instances of a database use the same one
   */
  public ServiceHost(
      Catalog catalog,
      ServiceHostSpec spec,
      List<ClientFactory> clientFactories,
      Path historyDirectory)
      throws SQLException {
    deliveryWriter = new RecordWriter<>(DeliveryRecord.FORMAT, historyDirectory, spec.name());
    SqlInstance.Environment environment =
        new SqlInstance.Environment(catalog, spec.settings(), threads, this::recordDelivery);
    Map<Catalog.Database, List<Catalog.Instance>> instancesByDatabase =
        spec.instanceIndexes().stream()
            .map(catalog::getInstance)
            .collect(Collectors.groupingBy(Catalog.Instance::database));
    Map<Catalog.Database, Integer> loopIndexes =
        LoopAssignment.assignLoops(
            catalog.getWorkload(), instancesByDatabase.keySet(), clientFactories.size());
    for (var entry : instancesByDatabase.entrySet()) {
      int databaseIndex = entry.getKey().index();
      String jdbcUrl =
          requireNonNull(
              spec.jdbcUrls().get(databaseIndex), () -> "jdbcUrls lacks database " + databaseIndex);
      boolean isExclusive = entry.getValue().containsAll(catalog.listInstances(databaseIndex));
      SqlDatabase database =
          new SqlDatabase(catalog, databaseIndex, jdbcUrl, spec.settings(), isExclusive);
      ClientFactory clientFactory =
          clientFactories.get(requireNonNull(loopIndexes.get(entry.getKey())));
      DataSource pool = openDatabase(database, entry.getKey());
      for (Catalog.Instance instance : entry.getValue()) {
        instances.put(
            instance.index(),
            new SqlInstance(environment, clientFactory, instance, database, pool));
      }
    }
    server =
        new BranchServer(
            new InetSocketAddress(spec.bindHost(), spec.bindPort()),
            Math.ceilDiv(clientFactories.size(), LOOPS_PER_SERVER_THREAD),
            this::startBranch);
  }

  public InetSocketAddress getAddress() {
    return server.getAddress();
  }

  @Override
  public InstanceFaults getFaults(int instanceIndex) {
    SqlInstance instance = instances.get(instanceIndex);
    if (instance == null) {
      throw new IllegalArgumentException(
          "instanceIndex " + instanceIndex + " is not among " + instances.keySet());
    }
    return instance.getFaults();
  }

  @Override
  public void flushHistory() {
    deliveryWriter.flush();
  }

  @Override
  public void close() {
    server.close();
    instances.values().forEach(SqlInstance::close);
    threads.shutdownNow();
    checkpointThreads.close();
    pools.forEach(HikariDataSource::close);
    deliveryWriter.close();
    checkpointers.forEach(SqliteCheckpointer::close);
  }

  /**
   * HikariCP doubles its delay after each failed connect, up to 5 s, which would extend a server's
   * outage by as much. Retrying within one attempt keeps that delay short.
   */
  private static Connection connectWithRetries(SqlDatabase database) throws SQLException {
    long deadlineNs = System.nanoTime() + 1_000_000 * CONNECT_TIMEOUT_MS;
    while (true) {
      try {
        return database.openConnection();
      } catch (SQLException failure) {
        if (System.nanoTime() - deadlineNs > 0 || Thread.currentThread().isInterrupted()) {
          throw failure;
        }
        LockSupport.parkNanos(RECONNECT_INTERVAL_NS);
      }
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The checkpointer logs its failures.
  private DataSource openDatabase(SqlDatabase database, Catalog.Database identity)
      throws SQLException {
    ConnectionSource connections = () -> connectWithRetries(database);
    HikariConfig config = new HikariConfig();
    config.setDataSource(connections);
    config.setPoolName(identity.name().value());
    config.setMaximumPoolSize(database.getProduct().getPoolSize());
    config.setAutoCommit(database.getProduct().isPoolAutoCommit());
    config.setConnectionTimeout(POOL_TIMEOUT_MS);
    HikariDataSource pool = new HikariDataSource(config);
    pools.add(pool);
    if (database.getProduct() instanceof SqliteProduct) {
      checkpointers.add(new SqliteCheckpointer(database.openConnection(), pool));
      checkpointThreads.scheduleWithFixedDelay(
          checkpointers.getLast(), 0, SqliteCheckpointer.INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
    return pool;
  }

  private void startBranch(int instanceIndex, BranchCall call, BranchCallback callback) {
    SqlInstance instance = instances.get(instanceIndex);
    if (instance == null) {
      callback.handleFailure(BranchResult.UNREACHABLE);
    } else {
      instance.startBranch(call, callback);
    }
  }

  /** A delivery reaches the file before its report is sent, so a kill cannot hide a settlement. */
  private void recordDelivery(DeliveryRecord delivery) {
    deliveryWriter.writeRecord(delivery);
    deliveryWriter.flush();
  }
}
