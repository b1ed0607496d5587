package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadStatus;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.UndoScanner;
import dev.quorate.jdbc.internal.undo.UndoScanner.Scan;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Validates a local query against {@code quorate_undo}, without the coordinator (V9). */
final class DatabaseValidator {
  private static final Logger LOGGER = LoggerFactory.getLogger(DatabaseValidator.class);
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final UndoScanner scanner;
  private final PoolServers servers;

  /** Null if each query scans on its own connection. */
  private final @Nullable SharedUndoScans sharedScans;

  private volatile long idleFromNanos = System.nanoTime();

  /** {@code sharedReader} reaches the server of every query without a borrow from their pool. */
  DatabaseValidator(
      UndoScanner scanner, PoolServers servers, @Nullable CatalogReader sharedReader) {
    this.scanner = scanner;
    this.servers = servers;
    sharedScans = sharedReader == null ? null : new SharedUndoScans(scanner, sharedReader);
  }

  /** Returns whether a recent query has needed its {@link Snapshot#epoch}. */
  boolean isInUse() {
    return System.nanoTime() - idleFromNanos < 0;
  }

  /**
   * Returns UNDECIDED if a record matches {@code keys} or the scan fails, and STALE if the server
   * may have applied an undo since {@code snapshot}.
   */
  ReadStatus validateQuery(SessionHolder holder, Snapshot snapshot, Collection<ReadKey> keys)
      throws InterruptedException {
    idleFromNanos = System.nanoTime() + IDLE_TIMEOUT_NANOS;
    ServerState server = snapshot.server();
    try {
      ReadStatus status = ReadStatus.STALE;
      if (sharedScans != null && server != null) {
        status = compareScan(sharedScans.awaitScan().orElse(null), server, snapshot, keys);
      }
      if (status == ReadStatus.STALE && holder.isSnapshotOpen(snapshot)) {
        return hasMatchingRecord(holder, snapshot, keys) ? ReadStatus.UNDECIDED : ReadStatus.VALID;
      }
      if (sharedScans != null || server == null) {
        return status;
      }
      boolean hasSession = holder.findSession() != null;
      try {
        Session session = holder.getSession();
        return server.equals(servers.selectServer(session))
            ? compareScan(scanInSession(session), server, snapshot, keys)
            : ReadStatus.STALE;
      } finally {
        if (!hasSession) {
          holder.releaseSession();
        }
      }
    } catch (SQLException failure) {
      LOGGER.debug("Scanning quorate_undo failed, so the query awaits the coordinator", failure);
      return ReadStatus.UNDECIDED;
    }
  }

  /**
   * Scans the open {@code snapshot}, which contains the record of each undecided write that it
   * contains. A writer that matches an earlier read may write {@code keys} in a later branch (V11).
   */
  boolean hasMatchingRecord(SessionHolder holder, Snapshot snapshot, Collection<ReadKey> keys)
      throws SQLException {
    Scan scan = scanInSession(holder.getSession());
    return scan.matchesAnyKey(keys) || scan.matchesAnyKey(snapshot.usedKeys().listCheckedKeys());
  }

  private Scan scanInSession(Session session) throws SQLException {
    Connection connection = session.getConnection();
    session.getDiagnostics().recordInternalQuery();
    return scanner.scanRecords(connection);
  }

  private static ReadStatus compareScan(
      @Nullable Scan scan, ServerState server, Snapshot snapshot, Collection<ReadKey> keys) {
    if (scan == null) {
      return ReadStatus.UNDECIDED;
    }
    server.recordEpoch(scan.epoch());
    if (scan.matchesAnyKey(keys)) {
      return ReadStatus.UNDECIDED;
    }
    // A writer of the snapshot's earlier reads may write keys in a later branch (V11).
    return scan.epoch().equals(snapshot.epoch())
            && !scan.matchesAnyKey(snapshot.usedKeys().listCheckedKeys())
        ? ReadStatus.VALID
        : ReadStatus.STALE;
  }
}
