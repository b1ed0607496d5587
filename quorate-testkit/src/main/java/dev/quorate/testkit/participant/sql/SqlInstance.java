package dev.quorate.testkit.participant.sql;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateConnection;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.RowKey;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DeliveryRecord;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.BranchCallback;
import dev.quorate.testkit.participant.ClientFactory;
import dev.quorate.testkit.participant.InstanceFaults;
import dev.quorate.testkit.participant.RecordingPhaseTwoHandler;
import dev.quorate.testkit.workload.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One service instance: its own client and {@link QuorateDataSource}, and its injected faults. */
final class SqlInstance implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlInstance.class);
  private static final long LOG_INTERVAL_US = 5_000_000;

  /** The time in which an attempt to connect to an unreachable database fails. */
  private static final long CONNECT_TIMEOUT_NS = 250_000_000;

  private static final ThreadLocal<AuditContext> BRANCH_CONTEXT =
      ThreadLocal.withInitial(() -> AuditContext.NONE);

  /** What all instances of a process share. */
  record Environment(
      Catalog catalog,
      SqlSettings settings,
      Executor threads,
      Consumer<DeliveryRecord> deliveryRecorder) {}

  private final Environment environment;
  private final Catalog.Instance instance;
  private final SqlDatabase database;
  private final DataSource pool;
  private final Executor threads;
  private final boolean isAudited;
  private final InstanceFaults faults = new InstanceFaults();

  private final List<TableStatements> tables;
  private final QuorateClient client;
  private final QuorateDataSource dataSource;
  private volatile @Nullable Connection phaseTwoConnection;
  private volatile long phaseTwoTerm;
  private volatile long nextLogTimeUs;

  SqlInstance(
      Environment environment,
      ClientFactory clientFactory,
      Catalog.Instance instance,
      SqlDatabase database,
      DataSource pool)
      throws SQLException {
    this.environment = environment;
    this.instance = instance;
    this.database = database;
    this.pool = pool;
    isAudited = environment.settings().participant().audited();
    tables =
        environment.catalog().getWorkload().tables().stream()
            .map(
                table ->
                    new TableStatements(
                        table, database.getProduct(), environment.settings().participant()))
            .toList();
    client =
        new InterceptingClient(
            clientFactory.connectClient(instance.formatName()), this::decorateHandler);
    threads =
        database.isNonBlocking()
            ? new EventLoopThreads(client.getEventLoop())
            : environment.threads();
    ConnectionSource branchConnections = this::borrowConnection;
    dataSource =
        QuorateDataSource.wrap(
            client, instance.database().name().value(), branchConnections, createOptions());
  }

  InstanceFaults getFaults() {
    return faults;
  }

  /** Runs {@code call} as one local transaction on a virtual thread. */
  void startBranch(BranchCall call, BranchCallback callback) {
    threads.execute(
        () -> {
          TransactionContext context = call.createContext();
          BranchResult result = context.callBound(() -> runBranch(call));
          callback.handleResponse(result, context.createReceipt());
        });
  }

  private BranchResult runBranch(BranchCall call) {
    if (isAudited) {
      BRANCH_CONTEXT.set(AuditContext.forBranch(call));
    }
    TableStatements table = tables.get(call.write().tableIndex());
    long commitDelayUs = call.localCommitDelayUs() + faults.getCommitDelayUs();
    try (Connection connection = dataSource.getConnection()) {
      if (call.write().rows().size() == 1 && commitDelayUs == 0 && !call.isProbe()) {
        connection.setAutoCommit(true);
        return table.executeWrite(connection, call.write());
      }
      connection.setAutoCommit(false);
      BranchResult result =
          call.isProbe()
              ? lockRows(connection, call.write())
              : table.executeWrite(connection, call.write());
      if (result == BranchResult.SUCCEEDED) {
        TimeUnit.MICROSECONDS.sleep(commitDelayUs);
        connection.commit();
      } else {
        connection.rollback();
      }
      return result;
    } catch (SQLException failure) {
      BranchResult result = table.classifyFailure(failure);
      if (result == BranchResult.FAILED) {
        logFailure(failure);
      }
      return result;
    } catch (InterruptedException | RuntimeException failure) {
      logFailure(failure);
      return BranchResult.FAILED;
    }
  }

  @Override
  public void close() {
    client.abort();
    dataSource.close();
  }

  private BranchResult lockRows(Connection connection, BranchWrite write) throws SQLException {
    String tableName =
        database.getProduct().quoteTable(environment.catalog().getTable(write.tableIndex()));
    connection
        .unwrap(QuorateConnection.class)
        .lockRows(write.rows().longStream().mapToObj(row -> RowKey.of(tableName, row)).toList());
    return BranchResult.SUCCEEDED;
  }

  private DataSourceOptions createOptions() {
    ConnectionSource phaseTwoConnections = this::openPhaseTwoConnection;
    DataSourceOptions.Builder options =
        DataSourceOptions.builder()
            .skipDurabilityCheck()
            .skipTableCreation()
            .setPhaseTwoDataSource(phaseTwoConnections);
    if (database.isNonBlocking()) {
      // decorateHandler has already moved the batch to a thread of its own.
      options.borrowPhaseTwoConnectionPerBatch().setPhaseTwoExecutor(Runnable::run);
    }
    for (Table table : environment.catalog().listTables(instance.database())) {
      if (isAudited) {
        // CombinedWrites finds the transactions whose context the triggers do not see.
        options.declareTriggersSafe(table.name()).declareTriggersCombinable(table.name());
      }
      if (environment.settings().participant().reservable()
          && environment.catalog().takesDeltas(table.index())) {
        options.addReservableColumn(
            table.name(), "amount", table.lowerBound().orElse(Long.MIN_VALUE));
      }
    }
    return options.build();
  }

  private Connection borrowConnection() throws SQLException {
    checkReachable();
    return prepareSession(pool.getConnection(), BRANCH_CONTEXT.get());
  }

  private Connection openPhaseTwoConnection() throws SQLException {
    checkReachable();
    AuditContext context = AuditContext.forPhaseTwo(phaseTwoTerm);
    if (database.isNonBlocking()) {
      return prepareSession(pool.getConnection(), context);
    }
    Connection connection = prepareSession(database.openConnection(), context);
    phaseTwoConnection = connection;
    return connection;
  }

  private Connection prepareSession(Connection connection, AuditContext context)
      throws SQLException {
    try {
      if (isAudited) {
        database.getProduct().setAuditContext(connection, context);
      }
      return connection;
    } catch (SQLException failure) {
      connection.close();
      throw failure;
    }
  }

  private void checkReachable() throws SQLException {
    if (faults.isDatabaseUnreachable()) {
      LockSupport.parkNanos(CONNECT_TIMEOUT_NS);
      throw new SQLTransientConnectionException("The database is unreachable by a fault", "08001");
    }
  }

  /**
   * The recorder's lock must not be taken by the event loop itself; see {@link EventLoopThreads}.
   */
  private PhaseTwoHandler decorateHandler(PhaseTwoHandler handler) {
    PhaseTwoHandler recordingHandler =
        new RecordingPhaseTwoHandler(
            batch -> prepareAndApplyBatch(handler, batch),
            instance.database().index(),
            faults,
            environment.deliveryRecorder());
    return batch ->
        CompletableFuture.supplyAsync(() -> recordingHandler.applyBatch(batch), threads)
            .thenCompose(report -> report);
  }

  /** The retained connection is idle here, because an instance applies one batch at a time. */
  private CompletionStage<PhaseTwoReport> prepareAndApplyBatch(
      PhaseTwoHandler handler, PhaseTwoBatch batch) {
    try {
      checkReachable();
      LockSupport.parkNanos(1_000 * faults.getCommitDelayUs());
      boolean isNewTerm = batch.term() != phaseTwoTerm;
      phaseTwoTerm = batch.term();
      Connection connection = phaseTwoConnection;
      if (isNewTerm && connection != null && !connection.isClosed()) {
        prepareSession(connection, AuditContext.forPhaseTwo(batch.term()));
      }
      return handler.applyBatch(batch);
    } catch (SQLException failure) {
      return CompletableFuture.completedFuture(new PhaseTwoReport.Failed(failure.toString()));
    }
  }

  private void logFailure(Exception failure) {
    long nowUs = HistoryClock.getTimeUs();
    if (nowUs >= nextLogTimeUs) {
      nextLogTimeUs = nowUs + LOG_INTERVAL_US;
      // A thread of EventLoopThreads must not take the logger's lock.
      environment
          .threads()
          .execute(
              () ->
                  LOGGER.warn(
                      "A branch of instance {} failed: {}",
                      instance.formatName(),
                      failure.toString()));
    }
  }
}
