package dev.quorate.jdbc;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.jdbc.internal.capture.Planner;
import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.catalog.DeclarationSource;
import dev.quorate.jdbc.internal.catalog.Declarations;
import dev.quorate.jdbc.internal.core.PoolWrapper;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.phasetwo.FormerRecordCheck;
import dev.quorate.jdbc.internal.phasetwo.OutsideCatalogReader;
import dev.quorate.jdbc.internal.phasetwo.PhaseTwoSession;
import dev.quorate.jdbc.internal.phasetwo.PhaseTwoWorker;
import dev.quorate.jdbc.internal.proxy.LogicalConnection;
import dev.quorate.jdbc.internal.reads.ReadAnalyzer;
import dev.quorate.jdbc.internal.session.ExclusionFence;
import dev.quorate.jdbc.internal.session.SessionSource;
import dev.quorate.jdbc.internal.transaction.ContendedRows;
import dev.quorate.jdbc.internal.transaction.ExclusionLease;
import dev.quorate.jdbc.internal.transaction.HotRows;
import dev.quorate.jdbc.internal.transaction.Participant;
import dev.quorate.jdbc.internal.transaction.PendingReleases;
import dev.quorate.jdbc.internal.transaction.PendingUndos;
import dev.quorate.jdbc.internal.transaction.PoolQueue;
import dev.quorate.jdbc.internal.transaction.QueryValidator;
import dev.quorate.jdbc.internal.transaction.QueueTickets;
import dev.quorate.jdbc.internal.transaction.RecentQueries;
import dev.quorate.jdbc.internal.undo.UndoScanner;
import dev.quorate.jdbc.internal.undo.UndoTable;
import dev.quorate.protocol.ResourceName;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;

/**
 * Makes a database take part in global transactions. While a thread has a {@link
 * dev.quorate.client.TransactionContext}, each of its local transactions is a branch: it takes
 * global locks, commits with an undo record, and is undone if the global transaction rolls back. A
 * write that could not be undone exactly is refused with SQLSTATE 0A000.
 *
 * <p>It is thread-safe. By default it retains one connection of the pool for phase two until it is
 * closed, so the pool needs at least two.
 */
public final class QuorateDataSource extends PoolWrapper implements AutoCloseable {
  private static final int MAX_WAITING_CONNECTION_COUNT = 4;

  private final Participant participant;
  private final PhaseTwoSession phaseTwoSession;
  private final FormerRecordCheck formerRecords;
  private final DeferredClaim claim;
  private final DeclarationProposer proposer;
  private final @Nullable FunctionRepair functionRepair;
  private volatile boolean isClosed;

  private QuorateDataSource(
      DataSource pool,
      Participant participant,
      PhaseTwoSession phaseTwoSession,
      FormerRecordCheck formerRecords,
      DeferredClaim claim,
      DeclarationSource declarations,
      ExclusionFence fence,
      boolean createsTables) {
    super(pool);
    this.participant = participant;
    this.phaseTwoSession = phaseTwoSession;
    this.formerRecords = formerRecords;
    this.claim = claim;
    proposer = new DeclarationProposer(participant, declarations, fence);
    functionRepair = createsTables ? new FunctionRepair(pool, participant) : null;
  }

  /** Wraps {@code pool} with {@link DataSourceOptions#DEFAULTS}. */
  public static QuorateDataSource wrap(QuorateClient client, String resourceName, DataSource pool)
      throws SQLException {
    return wrap(client, resourceName, pool, DataSourceOptions.DEFAULTS);
  }

  /**
   * Wraps {@code pool} and starts to apply phase two for its database. If {@code options} changes
   * the resource's declarations, it then waits like {@link #awaitDeclarations}.
   *
   * @param resourceName the database's name in the cluster; the first call stores it there
   * @throws SQLException if the database is unreachable, unsupported or not durable, has stored
   *     another resource name or cluster id, or is not the one that {@code resourceName} is bound
   *     to
   */
  public static QuorateDataSource wrap(
      QuorateClient client, String resourceName, DataSource pool, DataSourceOptions options)
      throws SQLException {
    ResourceName name = new ResourceName(resourceName);
    DatabaseSetup setup = DatabaseSetup.prepareDatabase(pool, name, client, options);
    Dialect dialect = setup.sessions().getDialect();
    Catalog catalog = setup.catalog();
    UndoTable undoTable = new UndoTable(dialect);
    // It borrows a connection, so it precedes the one that phase two retains.
    FormerRecordCheck formerRecords =
        new FormerRecordCheck(setup.sessions(), undoTable, setup.resourceTable());
    SessionSource phaseTwoSessions =
        options.phaseTwoDataSource() == null
            ? setup.sessions()
            : new SessionSource(
                options.phaseTwoDataSource(), dialect, options.idleTransactionTimeout());
    PhaseTwoSession phaseTwoSession =
        new PhaseTwoSession(phaseTwoSessions, options.retainsPhaseTwoConnection());
    setup.sessions().setConnectivityCheck(phaseTwoSession::isConnected);
    PhaseTwoWorker worker =
        new PhaseTwoWorker(
            phaseTwoSession,
            setup.guard(),
            catalog,
            undoTable,
            setup.resourceTable(),
            options.phaseTwoExecutor());
    ExclusionFence fence = new ExclusionFence(dialect, client.getClusterId());
    DeferredClaim claim = new DeferredClaim(setup.sessions(), setup.guard());
    QuorateDataSource wrapper;
    try {
      if (options.phaseTwoDataSource() != null) {
        worker.verifyDatabase();
      }

      // An undo needs the declarations of its branch.
      CompletableFuture<PhaseTwoWorker> attachedWorker = new CompletableFuture<>();
      Resource resource =
          client.openResource(
              name, batch -> attachedWorker.thenCompose(attached -> attached.applyBatch(batch)));
      setup.declarations().attachResource(resource);
      attachedWorker.complete(worker);
      resource.witnessTerm(setup.storedTerm());
      OutsideCatalogReader outsideReader =
          new OutsideCatalogReader(phaseTwoSession, phaseTwoSessions);
      wrapper =
          new QuorateDataSource(
              pool,
              new Participant(
                  client,
                  resource,
                  new QueryValidator(
                      resource,
                      new UndoScanner(dialect, resourceName, client.getClusterId()),
                      outsideReader,
                      claim.getAcceptance()),
                  setup.sessions(),
                  setup.guard(),
                  new PoolQueue(new BoundSessions(setup.sessions(), setup.guard())::openSession),
                  new ContendedRows(),
                  new HotRows(options.tablesWithCombinableTriggers()),
                  new PendingUndos(),
                  new PendingReleases(resource),
                  new QueueTickets(),
                  new RecentQueries(resource),
                  catalog,
                  outsideReader,
                  new Planner(dialect, catalog),
                  new ReadAnalyzer(dialect, catalog),
                  undoTable,
                  setup.schemaOwners(),
                  new ExclusionLease(fence),
                  setup.poolDefaults(),
                  new AtomicBoolean(),
                  new Semaphore(
                      options.retainsPhaseTwoConnection() ? MAX_WAITING_CONNECTION_COUNT : 0),
                  options.lockWaitTimeout(),
                  options.isStrict(),
                  options.returnsProvisionalResults()),
              phaseTwoSession,
              formerRecords,
              claim,
              setup.declarations(),
              fence,
              options.createsTables());
    } catch (SQLException | RuntimeException failure) {
      phaseTwoSession.close();
      throw failure;
    }
    try {
      claim.startClaim(wrapper.participant.resource());
      wrapper.proposer.proposeAtStartup();
      return wrapper;
    } catch (SQLException | RuntimeException failure) {
      wrapper.close();
      throw failure;
    }
  }

  /**
   * Like {@link DataSourceOptions.Builder#addVersionColumn}, for a framework that learns its
   * mapping through this data source. Call it before the first global transaction.
   */
  public void addVersionColumn(String table, String column, String... secondaryTables) {
    proposer.addVersion(new Declarations.Version(table, column, List.of(secondaryTables)));
  }

  /**
   * Waits up to the lock wait timeout until every instance uses what this one has declared. Call it
   * after the last {@link #addVersionColumn}, outside any global transaction.
   *
   * @return false if the change still waits for unsettled transactions; it continues in the
   *     background
   */
  public boolean awaitDeclarations() {
    return proposer.awaitProposal();
  }

  /** Returns a connection that borrows from the pool only once it has its first global locks. */
  @Override
  public QuorateConnection getConnection() throws SQLException {
    checkAvailable();
    if (functionRepair != null) {
      functionRepair.repairFunctions();
    }
    return LogicalConnection.openConnection(participant);
  }

  /**
   * Wraps a pool whose connections reach read replicas of this database. Its queries are validated
   * like those of this data source. Inside a global transaction, the result returns connections of
   * this data source instead. It connects at its first use, and needs no {@code close}.
   */
  public ReplicaDataSource wrapReplica(DataSource replicaPool) {
    return new ReplicaDataSource(
        this, participant, participant.client().getClusterId(), replicaPool);
  }

  /** Fails if this data source is closed, or its database must not be used yet. */
  void checkAvailable() throws SQLException {
    if (isClosed) {
      throw new SQLException("The data source is closed", "08003");
    }
    claim.checkDatabase();
    formerRecords.checkDatabase();
    proposer.proposeIfDue();
  }

  /** Stops phase two and returns its connection. The pool and the client stay open. */
  @Override
  public void close() {
    isClosed = true;
    claim.close();
    proposer.close();
    participant.resource().close();
    phaseTwoSession.close();
  }
}
