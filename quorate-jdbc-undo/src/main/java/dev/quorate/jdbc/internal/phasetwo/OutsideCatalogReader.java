package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.session.PendingSession;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSource;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.time.Duration;
import java.util.Optional;

/**
 * Lends the connection of phase two, between two batches, to a thread whose own transaction cannot
 * see new DDL. During a slow batch it also asks the pool and takes whichever comes first, because
 * the batch may wait for the caller's row locks, and the callers may have exhausted the pool.
 */
public record OutsideCatalogReader(PhaseTwoSession phaseTwoSession, SessionSource sessions)
    implements CatalogReader {
  private static final Duration BATCH_WAIT_TIMEOUT = Duration.ofMillis(50);

  /** Phase two may need the caller's connection, which only a failure returns to the pool. */
  private static final Duration RECONNECT_TIMEOUT = Duration.ofSeconds(3);

  @Override
  public <T> T readCatalog(CatalogQuery<T> query) throws SQLException {
    Optional<T> result = tryReadCatalog(query);
    if (result.isPresent()) {
      return result.get();
    }
    try (PendingSession pending = new PendingSession(sessions, PhaseTwoWorker.THREADS)) {
      long connectedNanos = System.nanoTime();
      while (result.isEmpty()) {
        Session session = pending.pollSession();
        if (session != null || !phaseTwoSession.hasLostConnection()) {
          connectedNanos = System.nanoTime();
        } else if (System.nanoTime() - connectedNanos > RECONNECT_TIMEOUT.toNanos()) {
          throw new SQLTransientConnectionException(
              "Cannot read the catalog: phase two has lost its connection, and the pool has lent no other for %d s"
                  .formatted(RECONNECT_TIMEOUT.toSeconds()),
              "08001");
        }
        result =
            session == null
                ? tryReadCatalog(query)
                : Optional.of(query.runQuery(session.getConnection()));
      }
      return result.get();
    }
  }

  @Override
  public boolean retainsConnection() {
    return phaseTwoSession.retainsConnection();
  }

  @Override
  public boolean hasOtherConnection() {
    return phaseTwoSession.retainsConnection() || sessions.getDialect().getSingleWriter().isEmpty();
  }

  @Override
  public <T> Optional<T> tryReadCatalog(CatalogQuery<T> query) throws SQLException {
    try {
      return phaseTwoSession.tryRunAction(
          session -> query.runQuery(session.getConnection()), BATCH_WAIT_TIMEOUT);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new SQLException(
          "Interrupted while waiting for a connection to read the catalog", "HY008", interrupted);
    }
  }
}
