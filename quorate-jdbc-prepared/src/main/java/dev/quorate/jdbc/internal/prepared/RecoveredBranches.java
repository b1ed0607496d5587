package dev.quorate.jdbc.internal.prepared;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Delays an instance's writes after a restart of the server, until the branches that were prepared
 * before it have ended. InnoDB recovers only the locks of changed rows, so a writer could otherwise
 * change a row that an undecided branch has selected {@code FOR UPDATE} (P8). Thread-safe.
 */
final class RecoveredBranches {
  private static final long POLL_INTERVAL_MS = 20;
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final PreparedDialect dialect;
  private final Set<Long> transactionIds = ConcurrentHashMap.newKeySet();

  RecoveredBranches(PreparedDialect dialect) {
    this.dialect = dialect;
  }

  /** An instance that starts cannot tell which branches have survived a crash, so all count. */
  void recordServerChange(Connection connection) throws SQLException {
    if (dialect.losesLocksInCrash()) {
      transactionIds.addAll(dialect.listPrepared(connection).keySet());
    }
  }

  /** {@code connection} is known to reach the bound server. */
  void awaitBranches(Connection connection) throws SQLException {
    long startNanos = System.nanoTime();
    while (!transactionIds.isEmpty()) {
      Set<Long> endedIds = new HashSet<>(transactionIds);
      endedIds.removeAll(dialect.listPrepared(connection).keySet());
      transactionIds.removeAll(endedIds);
      if (transactionIds.isEmpty()) {
        return;
      } else if (System.nanoTime() - startNanos > MAX_WAIT_NANOS) {
        throw BranchErrors.createConflict(
            "%d transactions that were prepared before the server or this instance started await their phase two"
                .formatted(transactionIds.size()));
      }
      try {
        Thread.sleep(POLL_INTERVAL_MS);
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
        throw BranchErrors.createRollback("the thread was interrupted", interruption);
      }
    }
  }
}
