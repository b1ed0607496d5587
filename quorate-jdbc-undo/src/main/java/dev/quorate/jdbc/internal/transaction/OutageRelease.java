package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.internal.participant.SlowReplyHandler;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Returns the connection of a local writer whose check is unanswered. Such writers keep arriving
 * during an outage, and would otherwise exhaust the pool that queries need.
 */
final class OutageRelease implements AutoCloseable {
  /** Rolls the database transaction back, and prepares its replay. */
  @FunctionalInterface
  interface Rollback {
    void rollBackTransaction() throws SQLException;
  }

  private final SessionHolder holder;
  private final Rollback rollback;
  private @Nullable SlowReplyHandler handler;
  private @Nullable SQLException failure;
  private boolean hasRolledBack;

  OutageRelease(SessionHolder holder, Rollback rollback) {
    this.holder = holder;
    this.rollback = rollback;
  }

  /** Releases the connection if a request of this thread is unanswered for {@code delayNanos}. */
  void scheduleRelease(long delayNanos) {
    handler = SlowReplyHandler.installHandler(delayNanos, this::releaseConnection);
  }

  /** If true, the reply confirms no write, because the database locks were not held throughout. */
  boolean hasRolledBack() {
    return hasRolledBack;
  }

  /** Throws the failure of the release, if any. */
  @Override
  public void close() throws SQLException {
    if (handler != null) {
      handler.close();
    }
    if (failure != null) {
      throw failure;
    }
  }

  private void releaseConnection() {
    if (!holder.isPinned()) {
      hasRolledBack = true;
      try {
        rollback.rollBackTransaction();
        holder.releaseSession();
      } catch (SQLException releaseFailure) {
        failure = releaseFailure;
      }
    }
  }
}
