package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.jdbc.internal.capture.Planner;
import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.core.DatabaseGuard;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.reads.ReadAnalyzer;
import dev.quorate.jdbc.internal.session.SessionSource;
import dev.quorate.jdbc.internal.undo.SchemaOwners;
import dev.quorate.jdbc.internal.undo.UndoTable;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * What all connections of one data source share.
 *
 * @param outsideReader reads the catalog outside the caller's transaction
 * @param hasSqlSetIsolation whether a pooled connection may have kept another isolation level
 * @param waiterPermits limits the connections that stay borrowed while they wait for a global lock
 */
public record Participant(
    QuorateClient client,
    Resource resource,
    QueryValidator queryValidator,
    SessionSource sessions,
    DatabaseGuard guard,
    PoolQueue poolQueue,
    ContendedRows contendedRows,
    HotRows hotRows,
    PendingUndos pendingUndos,
    PendingReleases pendingReleases,
    QueueTickets queueTickets,
    RecentQueries recentQueries,
    Catalog catalog,
    CatalogReader outsideReader,
    Planner planner,
    ReadAnalyzer readAnalyzer,
    UndoTable undoTable,
    SchemaOwners schemaOwners,
    ExclusionLease exclusionLease,
    PoolDefaults poolDefaults,
    AtomicBoolean hasSqlSetIsolation,
    Semaphore waiterPermits,
    Duration lockWaitTimeout,
    boolean isStrict,
    boolean returnsProvisionalResults) {

  /** Returns the participant of a read replica's pool, which runs no branch. */
  public Participant createReplica(
      SessionSource replicaSessions, PoolDefaults replicaDefaults, QueryValidator validator) {
    Dialect dialect = replicaSessions.getDialect();
    Catalog replicaCatalog = catalog.createReplicaCatalog(dialect);
    replicaCatalog.enableRefresh(replicaSessions::openSession);
    return new Participant(
        client,
        resource,
        validator,
        replicaSessions,
        guard.createReplicaGuard(),
        new PoolQueue(replicaSessions::openSession),
        contendedRows,
        hotRows,
        pendingUndos,
        pendingReleases,
        queueTickets,
        recentQueries,
        replicaCatalog,
        outsideReader,
        new Planner(dialect, replicaCatalog),
        new ReadAnalyzer(dialect, replicaCatalog),
        undoTable,
        schemaOwners,
        exclusionLease,
        replicaDefaults,
        new AtomicBoolean(),
        waiterPermits,
        lockWaitTimeout,
        isStrict,
        returnsProvisionalResults);
  }

  /**
   * The state of a connection that the pool hands out, known without borrowing one.
   *
   * @param hasPooler whether PostgreSQL's transactions may each get another server session
   */
  public record PoolDefaults(
      String namespace,
      boolean isAutoCommit,
      boolean isReadOnly,
      int isolationLevel,
      boolean hasPooler) {}
}
