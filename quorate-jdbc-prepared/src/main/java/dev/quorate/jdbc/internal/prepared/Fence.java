package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.core.CoreSession;
import java.sql.SQLException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The lock with which one connection keeps the stored term from rising (P5). It is kept for a short
 * time, so that consecutive batches run no statement for it. Only the connection's current action
 * uses it.
 */
final class Fence {
  /** Well below the lock timeout of an instance that raises the term. */
  static final Duration HOLD_TIME = Duration.ofMillis(100);

  private final PreparedDatabase database;

  /** Null unless a session holds the lock. Discarding its connection frees that. */
  private @Nullable CoreSession holder;

  private long storedTerm;
  private long expiryNanos;

  Fence(PreparedDatabase database) {
    this.database = database;
  }

  /** Raises the stored term to {@code term} unless it is higher, locks it, and returns it. */
  long lockTerm(CoreSession session, long term) throws SQLException {
    unlockIfExpired(session);
    if (!isHeldBy(session)) {
      lockAndRead(session);
    }
    if (storedTerm < term) {
      unlockTerm(session);
      database.dialect.lockAllFences(session.getConnection());
      database.resourceTable.raiseTerm(session, term);
      database.dialect.unlockFences(session.getConnection());
      lockAndRead(session);
    }
    return storedTerm;
  }

  boolean isHeldBy(CoreSession session) {
    return session.equals(holder);
  }

  void unlockIfExpired(CoreSession session) throws SQLException {
    if (System.nanoTime() - expiryNanos >= 0) {
      unlockTerm(session);
    }
  }

  void unlockTerm(CoreSession session) throws SQLException {
    if (isHeldBy(session)) {
      holder = null;
      database.dialect.unlockFences(session.getConnection());
    }
  }

  private void lockAndRead(CoreSession session) throws SQLException {
    database.dialect.lockFence(session.getConnection());
    storedTerm = database.resourceTable.readTerm(session);
    expiryNanos = System.nanoTime() + HOLD_TIME.toNanos();
    holder = session;
  }
}
