package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.session.SessionSupplier;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lets the branches that wait for the same {@link MigrationKeys} share their polls, so that their
 * load on the pool does not grow with their number. Thread-safe.
 */
public final class MigrationPolls {
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();

  /** Has an entry for the keys whose last poll has found a migration. */
  private final Map<List<Long>, Long> pollNanosByKeys = new ConcurrentHashMap<>();

  /**
   * Returns false if a migration holds one of {@code keys}, or did so within the poll interval. The
   * session must have no open transaction.
   */
  public boolean areKeysFree(MigrationKeys keys, SessionSupplier sessions) throws SQLException {
    List<Long> values = keys.listKeys();
    Long pollNanos = pollNanosByKeys.get(values);
    long nowNanos = System.nanoTime();
    if (pollNanos != null
        && (nowNanos - pollNanos < POLL_INTERVAL_NANOS
            || !pollNanosByKeys.replace(values, pollNanos, nowNanos))) {
      return false;
    }
    boolean areFree = keys.tryShareKeys(sessions.getSession().getConnection());
    if (areFree) {
      pollNanosByKeys.remove(values);
    } else {
      pollNanosByKeys.put(values, System.nanoTime());
    }
    return areFree;
  }
}
